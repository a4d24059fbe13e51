package roost.shuffle.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.Pull;

/** For which homes a batch stays in memory. */
class JobLogTest {
  private static final long SECOND = 1_000_000_000;

  private long now;
  private final JobLog log = new JobLog(2, () -> now);
  private final int batch =
      log.add(new Output(1, new Outputs(0).shelf(null, Shelf.NO_NOTICES), null), 0);

  private void pull(int partition, int upTo, boolean fromMemory) {
    Pull pull = Pull.newBuilder().addPartitions(partition).build();
    log.beginPull(pull);
    log.served(pull, upTo, fromMemory);
    log.endPull(pull);
  }

  @Test
  void aBatchStaysUntilEveryHomeHasIt() {
    pull(0, 1, true);
    assertThat(log.awaited(batch)).as("one home has not asked yet").isTrue();
    pull(1, 0, true);
    assertThat(log.awaited(batch)).isTrue();
    pull(1, 1, true);
    assertThat(log.awaited(batch)).isFalse();
  }

  @Test
  void aHomeOnAFullLinkIsWaitedForButNotOneThatStopped() {
    pull(0, 1, true);
    for (int gap : new int[] {0, 4, 15, 40}) {
      now += gap * SECOND;
      assertThat(log.awaited(batch)).isTrue();
      pull(1, 0, true);
    }
    now += 70 * SECOND;
    assertThat(log.awaited(batch)).isFalse();
  }

  @Test
  void aHomeWhosePartitionsHaveJoinedAnothersHoldsNoMapBack() {
    pull(1, 0, true);
    now += 20 * SECOND;
    pull(1, 0, true);

    Pull both = Pull.newBuilder().addPartitions(0).addPartitions(1).build();
    log.beginPull(both);
    log.served(both, 1, true);
    log.endPull(both);

    assertThat(log.awaited(batch)).isFalse();
  }

  @Test
  void aHomeThatIsCatchingUpFromTheDiskHoldsNoMapBack() {
    pull(0, 1, true);
    pull(1, 0, false);
    assertThat(log.awaited(batch)).isFalse();
  }
}
