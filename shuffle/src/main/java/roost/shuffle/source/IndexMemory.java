package roost.shuffle.source;

import roost.wire.proto.BatchIndex;

/** The memory for the indexes of batches that are in logs. The others lie beside their batches. */
final class IndexMemory {
  private static final int BYTES_PER_SLICE = 20;

  /** An index this short takes about as much as a note of its place would. */
  private static final int FREE_SLICES = 4;

  private long left;

  IndexMemory(long capacity) {
    left = capacity;
  }

  synchronized boolean tryTake(BatchIndex index) {
    boolean fits = bytesOf(index) <= Math.max(0, left);
    left -= fits ? bytesOf(index) : 0;
    return fits;
  }

  synchronized void take(BatchIndex index) {
    left -= bytesOf(index);
  }

  synchronized void giveBack(BatchIndex index) {
    left += bytesOf(index);
  }

  private static long bytesOf(BatchIndex index) {
    return (long) BYTES_PER_SLICE * Math.max(0, index.getPartitionsCount() - FREE_SLICES);
  }
}
