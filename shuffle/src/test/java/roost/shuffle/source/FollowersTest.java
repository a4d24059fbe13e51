package roost.shuffle.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.shuffle.home.PullPlan;
import roost.wire.proto.Bookmark;

/** For which homes a batch stays in memory, and which of them a shared pass expects. */
class FollowersTest {
  private static final long SECOND = 1_000_000_000;
  private static final long BATCH = 0;

  private long now;
  private final Followers homes = new Followers(() -> now);

  FollowersTest() {
    homes.expect(2, 2);
    homes.batchCame(BATCH);
  }

  private void pull(int partition, int upTo, boolean fromMemory) {
    pull(List.of(partition), upTo, fromMemory);
  }

  private void pull(List<Integer> lot, int upTo, boolean fromMemory) {
    homes.beginPull(lot, 0, Followers.NO_END);
    homes.served(lot, upTo, fromMemory);
    homes.endPull(lot);
  }

  private boolean awaited() {
    return homes.firstAwaited() <= BATCH;
  }

  @Test
  void aBatchStaysUntilEveryHomeHasIt() {
    pull(0, 1, true);
    assertThat(awaited()).as("one home has not asked yet").isTrue();
    pull(1, 0, true);
    assertThat(awaited()).isTrue();
    pull(1, 1, true);
    assertThat(awaited()).isFalse();
  }

  @Test
  void aHomeOnAFullLinkIsWaitedForButNotOneThatStopped() {
    pull(0, 1, true);
    for (int gap : new int[] {0, 4, 15, 40}) {
      now += gap * SECOND;
      assertThat(awaited()).isTrue();
      pull(1, 0, true);
    }
    now += 70 * SECOND;
    assertThat(awaited()).isFalse();
  }

  @Test
  void aHomeWhosePartitionsHaveJoinedAnothersHoldsNoMapBack() {
    pull(1, 0, true);
    now += 20 * SECOND;
    pull(1, 0, true);
    pull(List.of(0, 1), 1, true);
    assertThat(awaited()).isFalse();
  }

  @Test
  void aHomeThatIsCatchingUpFromTheDiskHoldsNoMapBack() {
    pull(0, 1, true);
    pull(1, 0, false);
    assertThat(awaited()).isFalse();
  }

  @Test
  void whenOneStalledHomeIsBackTheOthersAreExpectedOnce() {
    pull(0, 0, true);
    pull(1, 0, true);
    now += 15 * SECOND;
    assertThat(homes.lacking(BATCH, BATCH)).isZero();
    pull(0, 0, false);
    assertThat(homes.lacking(BATCH, BATCH)).isEqualTo(2);
    assertThat(awaited()).isFalse();
    now += 100 * SECOND;
    pull(0, 0, false);
    assertThat(homes.lacking(BATCH, BATCH)).isEqualTo(1);
  }

  @Test
  void homesThatHaveEverythingAreNotExpectedForAMapThatRunsAgain() {
    pull(0, 1, true);
    pull(1, 1, true);
    homes.outputsNamed();
    homes.batchCame(1);
    assertThat(homes.firstAwaited()).isGreaterThan(1);
    assertThat(homes.lacking(1, 1)).isZero();
  }

  /**
   * A pull takes 50 ms, and the first of each source 200. The source here is the last to be asked.
   */
  @ParameterizedTest
  @ValueSource(ints = {600, 2000})
  void aHealthyHomeIsNeverLateHoweverManySourcesItGoesRound(int sources) {
    record Open(long end, PullPlan.Order order) {}
    homes.expect(1, sources);
    PullPlan plan = new PullPlan(_ -> Bookmark.getDefaultInstance(), true, 0);
    plan.mappers(IntStream.range(0, sources).mapToObj(i -> "w" + i).collect(Collectors.toSet()), 0);
    Queue<Open> open = new PriorityQueue<>(Comparator.comparingLong(Open::end));
    SequencedSet<String> asked = new LinkedHashSet<>();
    int visits = 0;
    for (; visits < 3; now += SECOND / 20) {
      while (!open.isEmpty() && open.peek().end <= now) {
        plan.ended(open.poll().order, true, 0, now);
      }
      for (PullPlan.Order order = plan.next(now); order != null; order = plan.next(now)) {
        open.add(new Open(now + SECOND / (asked.add(order.source()) ? 5 : 20), order));
        if (asked.size() == sources && order.source().equals(asked.getLast())) {
          assertThat(awaited()).isTrue();
          pull(0, 0, true);
          visits++;
        }
      }
    }
  }
}
