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

  /** A small block's repair mostly waits for its source to get to it, so several share a slot. */
  static final int SMALL_PER_SLOT = 4;

  private static final int SMALL_BYTES = 1 << 20;
  private static final int ALL = SLOTS * SMALL_PER_SLOT;

  private record Waiter(int rank, BooleanSupplier urgent, int share, CountDownLatch admitted) {
    Waiter(int rank, BooleanSupplier urgent, long bytes) {
      this(rank, urgent, shareOf(bytes), new CountDownLatch(1));
    }
  }

  private static final Comparator<Waiter> PRIORITY =
      Comparator.comparing((Waiter waiter) -> !waiter.urgent().getAsBoolean())
          .thenComparingInt(Waiter::rank);

  private final SequencedSet<Waiter> waiting = new LinkedHashSet<>();
  private final SequencedSet<Waiter> borrowers = new LinkedHashSet<>();

  // In small blocks.
  private int free = ALL;
  private int refills;

  /** Urgency is asked afresh whenever a slot comes free. */
  boolean tryAcquire(int rank, BooleanSupplier urgent, long bytes, Duration patience)
      throws InterruptedException {
    return await(waiting, new Waiter(rank, urgent, bytes), patience, () -> release(bytes));
  }

  synchronized void release(long bytes) {
    free += shareOf(bytes);
    handOut();
  }

  /**
   * For a block that has three copies already. Beside jobs it takes half a minute, so it only
   * borrows a slot that nobody wants, and keeps no other block from that.
   */
  boolean tryBorrow(long bytes, Duration patience) throws InterruptedException {
    return await(borrowers, new Waiter(0, () -> false, bytes), patience, () -> giveBack(bytes));
  }

  synchronized void giveBack(long bytes) {
    refills -= shareOf(bytes);
    handOut();
  }

  synchronized boolean isIdle() {
    return free == ALL && refills == 0;
  }

  private static int shareOf(long bytes) {
    return bytes <= SMALL_BYTES ? 1 : SMALL_PER_SLOT;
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
    boolean waited = line.remove(waiter);
    // Smaller ones may have stood behind it.
    handOut();
    return waited;
  }

  /** Nobody overtakes the first in line, or small blocks could keep a large one out for good. */
  private void handOut() {
    while (free > 0 && !waiting.isEmpty()) {
      Waiter first = Collections.min(waiting, PRIORITY);
      if (first.share() > free) {
        return;
      }
      waiting.remove(first);
      free -= first.share();
      first.admitted().countDown();
    }
    while (!borrowers.isEmpty() && refills + borrowers.getFirst().share() <= free) {
      Waiter first = borrowers.removeFirst();
      refills += first.share();
      first.admitted().countDown();
    }
  }
}
