package roost.store.reconcile;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Lets a few blocks be repaired at once: those of urgent groups first, then group by group. */
final class RepairSlots {
  static final int SLOTS = 4;

  private record Waiter(int group, BooleanSupplier urgent) {}

  private static final Comparator<Waiter> PRIORITY =
      Comparator.comparing((Waiter waiter) -> !waiter.urgent().getAsBoolean())
          .thenComparingInt(Waiter::group);

  private final Set<Waiter> waiting = new HashSet<>();
  private int free = SLOTS;

  /** Urgency is asked afresh whenever a slot comes free. */
  synchronized void acquire(int group, BooleanSupplier urgent) throws InterruptedException {
    Waiter self = new Waiter(group, urgent);
    waiting.add(self);
    try {
      while (waiting.stream().filter(other -> PRIORITY.compare(other, self) < 0).count() >= free) {
        wait();
      }
      free--;
    } finally {
      waiting.remove(self);
      notifyAll();
    }
  }

  synchronized void release() {
    free++;
    notifyAll();
  }

  synchronized boolean isIdle() {
    return free == SLOTS;
  }
}
