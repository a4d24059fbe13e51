package roost.scan.rows;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times one core's share of a pass. Only rows that leave the usual path are timed by themselves.
 * Each block is charged for its own, so that a job counts every row once. Not thread-safe.
 */
final class ShareClock {
  private final Map<Block, PathCosts> costs = new HashMap<>();
  private final long start = System.nanoTime();
  private long apartNanos;

  /** For a row whose path began on this core, at that {@link System#nanoTime}. */
  void charge(Block.Entry entry, RowPath path, long since) {
    long nanos = System.nanoTime() - since;
    chargeApart(entry, path, nanos);
    apartNanos += nanos;
  }

  /** For one that any core may have tested, in time that is {@link #leaveOut left out}. */
  void chargeApart(Block.Entry entry, RowPath path, long nanos) {
    costsOf(entry).addRow(path, nanos);
  }

  /** Keeps the time since then from the usual path. */
  void leaveOut(long since) {
    apartNanos += System.nanoTime() - since;
  }

  /** Shares out the rest of the time among the pass's variants. */
  void stop(RowPath usual, List<Block.Entry> entries) {
    long each = (System.nanoTime() - start - apartNanos) / entries.size();
    entries.forEach(entry -> costsOf(entry).add(usual, 0, each));
    costs.forEach(Block::charge);
    costs.clear(); // Its core outlives the blocks.
  }

  private PathCosts costsOf(Block.Entry entry) {
    return costs.computeIfAbsent(entry.block(), _ -> new PathCosts());
  }
}
