package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class RepairSlotsTest {
  private final RepairSlots slots = new RepairSlots();
  private final BlockingQueue<Integer> admitted = new LinkedBlockingQueue<>();
  private final AtomicInteger looks = new AtomicInteger();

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

  /** Each gives up once a second, so the cost would be the square of their number. */
  @Test
  void aWaiterThatGivesUpCostsTheOthersNothing() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS; i++) {
      assertThat(slots.tryAcquire(100 + i, () -> false, Duration.ZERO)).isTrue();
    }
    for (int group = 1; group <= 20; group++) {
      queue(group, false);
    }

    assertThat(slots.tryAcquire(21, () -> false, Duration.ofMillis(1))).isFalse();
    assertThat(looks).hasValue(0);

    for (int group = 1; group <= 20; group++) {
      slots.release();
      assertThat(admitted.take()).isEqualTo(group);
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
    BooleanSupplier urgency =
        () -> {
          looks.incrementAndGet();
          return urgent;
        };
    Thread waiter =
        Thread.startVirtualThread(
            () -> {
              try {
                if (slots.tryAcquire(group, urgency, Duration.ofHours(1))) {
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
