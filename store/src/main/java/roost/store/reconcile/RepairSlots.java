package roost.store.reconcile;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets a few blocks be repaired on one disk at once: those of urgent groups first, then by rank.
 *
 * <p>Every group of an emptied worker waits here. So a slot is handed to one waiter, and nobody
 * else is woken: see journal/bugs/repair-stood-still.md.
 */
final class RepairSlots {
  static final int SLOTS = 4;

  private record Waiter(int rank, BooleanSupplier urgent, CountDownLatch admitted) {
    Waiter(int rank, BooleanSupplier urgent) {
      this(rank, urgent, new CountDownLatch(1));
    }
  }

  private static final Comparator<Waiter> PRIORITY =
      Comparator.comparing((Waiter waiter) -> !waiter.urgent().getAsBoolean())
          .thenComparingInt(Waiter::rank);

  private final SequencedSet<Waiter> waiting = new LinkedHashSet<>();
  private final SequencedSet<Waiter> borrowers = new LinkedHashSet<>();
  private int free = SLOTS;
  private int refills;

  /** Urgency is asked afresh whenever a slot comes free. */
  boolean tryAcquire(int rank, BooleanSupplier urgent, Duration patience)
      throws InterruptedException {
    return await(waiting, new Waiter(rank, urgent), patience, this::release);
  }

  synchronized void release() {
    free++;
    handOut();
  }

  /**
   * For a block that has three copies already. Beside jobs it takes half a minute, so it only
   * borrows a slot that nobody wants, and keeps no other block from that.
   */
  boolean tryBorrow(Duration patience) throws InterruptedException {
    return await(borrowers, new Waiter(0, () -> false), patience, this::giveBack);
  }

  synchronized void giveBack() {
    refills--;
    handOut();
  }

  synchronized boolean isIdle() {
    return free == SLOTS && refills == 0;
  }

  private boolean await(SequencedSet<Waiter> line, Waiter self, Duration patience, Runnable undo)
      throws InterruptedException {
    join(line, self);
    try {
      return self.admitted().await(patience.toNanos(), TimeUnit.NANOSECONDS) || !leave(line, self);
    } catch (InterruptedException e) {
      if (!leave(line, self)) {
        undo.run();
      }
      throw e;
    }
  }

  private synchronized void join(SequencedSet<Waiter> line, Waiter waiter) {
    line.add(waiter);
    handOut();
  }

  /** False if it has been given a slot meanwhile. */
  private synchronized boolean leave(SequencedSet<Waiter> line, Waiter waiter) {
    return line.remove(waiter);
  }

  private void handOut() {
    while (free > 0 && !waiting.isEmpty()) {
      Waiter first = Collections.min(waiting, PRIORITY);
      waiting.remove(first);
      free--;
      first.admitted().countDown();
    }
    while (refills < free && !borrowers.isEmpty()) {
      refills++;
      borrowers.removeFirst().admitted().countDown();
    }
  }
}
