package roost.runner.sort;

/**
 * Where a sort spills. A run's limits decide what each combiner call sees, so they never follow the
 * memory. The merge's decides only how many passes it makes.
 *
 * @param bufferBytes the most that one run holds, counting 8 bytes for each record's lengths
 * @param bufferRecords the most records in one run
 * @param mergeBytes the memory for the spills that are merged at once
 */
public record SortLimits(int bufferBytes, int bufferRecords, long mergeBytes) {
  /** The most that a key and its value may hold together. */
  public static final int RECORD_BYTES = 64 << 20;

  private static final long LEAST_MERGE_BYTES = 64 << 20;

  public static final SortLimits STANDARD =
      new SortLimits(128 << 20, KeySorter.MOST_RECORDS, LEAST_MERGE_BYTES);

  /** The standard runs, merged in an eighth of a task's heap. */
  public static SortLimits forHeap(long heapBytes) {
    return new SortLimits(
        STANDARD.bufferBytes, STANDARD.bufferRecords, Math.max(LEAST_MERGE_BYTES, heapBytes / 8));
  }
}
