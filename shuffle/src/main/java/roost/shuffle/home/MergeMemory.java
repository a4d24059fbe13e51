package roost.shuffle.home;

import java.io.InterruptedIOException;
import java.util.List;
import roost.shuffle.memory.MemoryPool;
import roost.shuffle.memory.Use;
import roost.shuffle.records.SectionWriter;
import roost.shuffle.records.Slice;

/** Works out how much of the pool a merge asks for. */
final class MergeMemory {
  /** What the uses with reserves leave. */
  private static final double ALL_MERGES_SHARE = 5 / 8.0;

  /** The rest of that is for reducers on other workers, while this one's own are all reading. */
  private static final double OWN_MERGES_SHARE = 0.525;

  private static final double MOST_BLOCKS_SHARE = 1 / 4.0;

  /** A merge must hold two of the longest records, however small the pool is. */
  private static final long TWO_LONGEST_BLOCKS =
      2L * (Slice.MOST_RECORD_BYTES + SectionWriter.BLOCK_BYTES);

  /** One merge's lease, and how much of it is for reading ahead. */
  record Grant(MemoryPool.Lease lease, long bufferBytes) implements AutoCloseable {
    @Override
    public void close() {
      lease.close();
    }
  }

  private final MemoryPool pool;
  private final int slots;

  MergeMemory(MemoryPool pool, int slots) {
    this.pool = pool;
    this.slots = slots;
  }

  /** What one merge may take, so that every slot can have one. */
  long share() {
    return pool.share(OWN_MERGES_SHARE) / slots;
  }

  /** What a block of each run may come to in one merge. */
  long mostBlockBytes() {
    return Math.max(TWO_LONGEST_BLOCKS, pool.share(MOST_BLOCKS_SHARE));
  }

  /** Whether every slot could have such a merge while reducers hold on to these arrivals. */
  boolean allFitBeside(long arrivedBytes, long useful) {
    return slots * Math.min(share(), useful) + arrivedBytes <= pool.share(ALL_MERGES_SHARE);
  }

  /** It makes do with less, rather than wait for another reducer. */
  Grant forReducer(List<Run> runs, long useful) throws InterruptedIOException {
    long least = pool.share(ALL_MERGES_SHARE - OWN_MERGES_SHARE) / Math.ceilDiv(slots, 2);
    Use use = useful <= share() / 4 ? Use.SMALL_MERGES : Use.MERGES;
    return grant(use, runs, Math.min(least, useful), useful);
  }

  Grant forCompaction(List<Run> runs, long useful) throws InterruptedIOException {
    return grant(Use.COMPACTIONS, runs, Math.min(share(), useful), useful);
  }

  /** Long blocks come out of the merge's share, as far as its least buffers allow. */
  private Grant grant(Use use, List<Run> runs, long least, long useful)
      throws InterruptedIOException {
    long blocks = Math.max(0, Run.blockMemory(runs) - MemoryPool.SPARE_BYTES);
    long wanted = Math.clamp(share() - blocks, least, useful);
    MemoryPool.Lease lease =
        pool.lease(blocks > 0 ? Use.LONG_RECORDS : use, blocks + least, blocks + wanted);
    return new Grant(lease, lease.bytes() - blocks);
  }
}
