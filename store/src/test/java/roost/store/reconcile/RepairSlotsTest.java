package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class RepairSlotsTest {
  private final RepairSlots slots = new RepairSlots();
  private final BlockingQueue<Integer> admitted = new LinkedBlockingQueue<>();

  @Test
  void anUrgentGroupGoesAheadOfThoseThatWaitedLonger() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS; i++) {
      assertThat(slots.tryAcquire(100 + i, () -> false, Duration.ZERO)).isTrue();
    }
    assertThat(slots.tryAcquire(4, () -> true, Duration.ofMillis(1))).isFalse();
    queue(2, false);
    queue(1, false);
    queue(3, true);
    for (int expected : List.of(3, 1, 2)) {
      slots.release();
      assertThat(admitted.take()).isEqualTo(expected);
    }
  }

  @Test
  void aBlockThatLacksACopyWaitsForNoRefill() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS; i++) {
      assertThat(slots.tryBorrow(Duration.ZERO)).isTrue();
    }
    assertThat(slots.tryBorrow(Duration.ZERO)).isFalse();

    assertThat(slots.tryAcquire(1, () -> false, Duration.ZERO)).isTrue();
    slots.giveBack();
    assertThat(slots.tryBorrow(Duration.ZERO)).isFalse();
    slots.release();
    assertThat(slots.tryBorrow(Duration.ZERO)).isTrue();
  }

  private void queue(int group, boolean urgent) throws InterruptedException {
    Thread waiter =
        Thread.startVirtualThread(
            () -> {
              try {
                if (slots.tryAcquire(group, () -> urgent, Duration.ofHours(1))) {
                  admitted.add(group);
                }
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    while (waiter.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
  }
}
