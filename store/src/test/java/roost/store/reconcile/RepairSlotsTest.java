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
  private static final long LARGE = 256 << 20;
  private static final long SMALL = 90_000;

  private final RepairSlots slots = new RepairSlots();
  private final BlockingQueue<Integer> admitted = new LinkedBlockingQueue<>();
  private final AtomicInteger looks = new AtomicInteger();

  @Test
  void anUrgentGroupGoesAheadOfThoseThatWaitedLonger() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS; i++) {
      assertThat(slots.tryAcquire(100 + i, () -> false, LARGE, Duration.ZERO)).isTrue();
    }
    assertThat(slots.tryAcquire(4, () -> true, LARGE, Duration.ofMillis(1))).isFalse();
    queue(2, false);
    queue(1, false);
    queue(3, true);
    for (int expected : List.of(3, 1, 2)) {
      slots.release(LARGE);
      assertThat(admitted.take()).isEqualTo(expected);
    }
  }

  /** Each gives up once a second, so the cost would be the square of their number. */
  @Test
  void aWaiterThatGivesUpCostsTheOthersNothing() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS; i++) {
      assertThat(slots.tryAcquire(100 + i, () -> false, LARGE, Duration.ZERO)).isTrue();
    }
    for (int group = 1; group <= 20; group++) {
      queue(group, false);
    }

    assertThat(slots.tryAcquire(21, () -> false, LARGE, Duration.ofMillis(1))).isFalse();
    assertThat(looks).hasValue(0);

    for (int group = 1; group <= 20; group++) {
      slots.release(LARGE);
      assertThat(admitted.take()).isEqualTo(group);
    }
  }

  @Test
  void aBlockThatLacksACopyWaitsForNoRefill() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS; i++) {
      assertThat(slots.tryBorrow(LARGE, Duration.ZERO)).isTrue();
    }
    assertThat(slots.tryBorrow(LARGE, Duration.ZERO)).isFalse();

    assertThat(slots.tryAcquire(1, () -> false, LARGE, Duration.ZERO)).isTrue();
    slots.giveBack(LARGE);
    assertThat(slots.tryBorrow(LARGE, Duration.ZERO)).isFalse();
    slots.release(LARGE);
    assertThat(slots.tryBorrow(LARGE, Duration.ZERO)).isTrue();
  }

  @Test
  void smallBlocksShareASlotAndOvertakeNoLargeOne() throws InterruptedException {
    for (int i = 0; i < RepairSlots.SLOTS * RepairSlots.SMALL_PER_SLOT; i++) {
      assertThat(slots.tryAcquire(100 + i, () -> false, SMALL, Duration.ZERO)).isTrue();
    }
    queue(1, false);

    for (int i = 0; i < RepairSlots.SMALL_PER_SLOT; i++) {
      assertThat(slots.tryAcquire(2, () -> false, SMALL, Duration.ZERO)).isFalse();
      assertThat(slots.tryBorrow(SMALL, Duration.ZERO)).isFalse();
      slots.release(SMALL);
    }

    assertThat(admitted.take()).isEqualTo(1);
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
                if (slots.tryAcquire(group, urgency, LARGE, Duration.ofHours(1))) {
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
