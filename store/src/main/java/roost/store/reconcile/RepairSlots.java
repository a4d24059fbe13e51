package roost.store.reconcile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import roost.wire.Monitors;

/**
 * Lets a few blocks be repaired on one disk at once: those of urgent groups first, then by rank.
 */
final class RepairSlots {
  static final int SLOTS = 4;

  private record Waiter(int rank, BooleanSupplier urgent) {}

  private static final Comparator<Waiter> PRIORITY =
      Comparator.comparing((Waiter waiter) -> !waiter.urgent().getAsBoolean())
          .thenComparingInt(Waiter::rank);

  private final List<Waiter> waiting = new ArrayList<>();
  private int free = SLOTS;
  private int refills;

  /** Urgency is asked afresh whenever a slot comes free. */
  synchronized boolean tryAcquire(int rank, BooleanSupplier urgent, Duration patience)
      throws InterruptedException {
    Waiter self = new Waiter(rank, urgent);
    waiting.add(self);
    try {
      boolean got =
          Monitors.await(
              this,
              () ->
                  waiting.stream().filter(other -> PRIORITY.compare(other, self) < 0).count()
                      < free,
              patience);
      free -= got ? 1 : 0;
      return got;
    } finally {
      waiting.remove(self);
      notifyAll();
    }
  }

  synchronized void release() {
    free++;
    notifyAll();
  }

  /**
   * For a block that has three copies already. Beside jobs it takes half a minute, so it only
   * borrows a slot that nobody wants, and keeps no other block from that.
   */
  synchronized boolean tryBorrow(Duration patience) throws InterruptedException {
    boolean got = Monitors.await(this, () -> refills + waiting.size() < free, patience);
    refills += got ? 1 : 0;
    return got;
  }

  synchronized void giveBack() {
    refills--;
    notifyAll();
  }

  synchronized boolean isIdle() {
    return free == SLOTS && refills == 0;
  }
}
