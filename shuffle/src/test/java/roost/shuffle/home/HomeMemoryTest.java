package roost.shuffle.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.Priorities;
import roost.wire.proto.Priority;

class HomeMemoryTest {
  /** The interrupt ends any wait at once. */
  private static boolean admits(HomeMemory memory, Priority priority) {
    Thread.currentThread().interrupt();
    try (var _ = Priorities.assume(priority)) {
      var _ = memory.awaitMerge(memory.mergeShare());
      return Thread.interrupted();
    } catch (InterruptedException _) {
      return false;
    }
  }

  @Test
  void aReducerNeverWaitsOnlyForThoseOfLowerPriority() {
    try (HomeMemory memory = new HomeMemory(1 << 20, 2)) {
      int low = 0;
      while (admits(memory, Priority.LOW)) {
        low++;
      }

      assertThat(low).isPositive();
      assertThat(admits(memory, Priority.HIGH)).isTrue();
      assertThat(admits(memory, Priority.HIGH)).isFalse();
    }
  }
}
