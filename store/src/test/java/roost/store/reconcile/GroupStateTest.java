package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.proto.Assignment;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Manifest;
import roost.wire.proto.WorkerInfo;

class GroupStateTest {
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();

  private final GroupState state = new GroupState(1, "me", "ours");

  @Test
  void aHolderLooksAgainSoonUntilAHeartbeatsAnswerNamesTheGroup() throws RoostException {
    reconcileAsHolder(0);
    state.assign(null);
    assertThat(state.isDue(MINUTE)).isTrue();

    state.assign(Assignment.newBuilder().setGroup(1).setEpoch(1).build());
    reconcileAsHolder(MINUTE);
    assertThat(state.isDue(2 * MINUTE)).isFalse();
  }

  @Test
  void aWriteBringsOneMoreRoundWithinMinutes() throws RoostException {
    state.assign(Assignment.newBuilder().setGroup(1).setEpoch(1).build());
    reconcileAsHolder(0);
    state.written(MINUTE);
    state.written(2 * MINUTE);
    assertThat(state.isDue(2 * MINUTE)).isFalse();
    assertThat(state.isDue(3 * MINUTE)).isTrue();

    reconcileAsHolder(3 * MINUTE);
    assertThat(state.isDue(10 * MINUTE)).isFalse();
  }

  private void reconcileAsHolder(long now) throws RoostException {
    Manifest manifest =
        Manifest.newBuilder()
            .setClusterId("ours")
            .setEpoch(1)
            .setLocation(
                GroupLocation.newBuilder().addHolders(WorkerInfo.newBuilder().setName("me")))
            .build();
    state.begin();
    state.finish(manifest, state.plan(manifest, new TreeMap<>(), now, now), new TreeMap<>(), now);
  }
}
