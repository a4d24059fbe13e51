package roost.client.tree;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import roost.wire.proto.WorkerInfo;

/**
 * Picks the heads for one share of an import, so that all shares together fill the workers evenly,
 * whichever come and go. Shares lie along the workers in the order in which the scheduler gives
 * them homes, so with nobody away each share stays on its task's own worker. Thread-safe.
 */
final class ShareHeads {
  /** Its multiples' fractions are evenly spaced, however few are taken. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final int share;
  private final int shares;
  private final AtomicLong turns = new AtomicLong();

  ShareHeads(int share, int shares) {
    this.share = share;
    this.shares = shares;
  }

  WorkerInfo next(List<WorkerInfo> live) {
    List<WorkerInfo> inOrder = new ArrayList<>(live);
    inOrder.sort(Comparator.comparing(WorkerInfo::getRack).thenComparing(WorkerInfo::getName));
    long within = (long) (turns.incrementAndGet() * GOLDEN_RATIO % 1 * live.size());
    return inOrder.get((int) (((long) share * live.size() + within) / shares));
  }
}
