package roost.runner.sort;

/**
 * Where a sort spills. These decide what each combiner call sees, so they never follow free memory.
 *
 * @param bufferBytes the most that one run holds, counting 8 bytes for each record's lengths
 * @param bufferRecords the most records in one run
 * @param mergeBytes the memory for the spills that are merged at once
 */
public record SortLimits(int bufferBytes, int bufferRecords, long mergeBytes) {
  /** The most that a key and its value may hold together. */
  public static final int RECORD_BYTES = 64 << 20;

  public static final SortLimits STANDARD =
      new SortLimits(128 << 20, KeySorter.MOST_RECORDS, 128 << 20);
}
