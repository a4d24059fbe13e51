package roost.scan.table;

import roost.api.BadInputException;

/**
 * How much of the heap a table may take, in bytes, and the refusal of one that needs more. That
 * comes before the memory is taken. Results depend on none of it.
 *
 * @param values for the cells' values, beyond which they lie in a mapped file
 * @param machine what all of a machine's tasks may use, who share one table
 */
public record TableRoom(long values, long machine) {
  public static final int MAX_PHENOTYPES = 10_000;
  public static final TableRoom AMPLE = new TableRoom(Long.MAX_VALUE, Long.MAX_VALUE);

  /** A column's own objects and its buffers: first for reading, then for the reducers' parts. */
  private static final long BYTES_PER_COLUMN = 4 << 10;

  private static final int MOST_BLOCKS = 16;

  /** A block of short cells takes up to an eighth of this. */
  private static final long HEAP_PER_BLOCK = 64 << 20;

  /** Enough for nearly any table's ids and blocks. Its values have a share of their own. */
  private static final long AMPLE_FOR_READING = 256 << 20;

  /** A compressed file can hold so many times its size. */
  private static final int MOST_EXPANSION = 16;

  /** About the most that files of this size take while they are read and matched with samples. */
  public long forReading(long fileBytes) {
    return Math.min(
        2L * ValueStore.SLAB_BYTES + MOST_EXPANSION * fileBytes,
        Math.min(machine / 3, AMPLE_FOR_READING) + Math.min(values, fileBytes));
  }

  /** How many blocks of lines may be parsed side by side. */
  int blocksAtOnce() {
    return Math.clamp(machine / HEAP_PER_BLOCK, 1, MOST_BLOCKS);
  }

  /** For the chosen columns so far, before it is known which of them can be tested. */
  void checkReadable(TableFile file, int columns, long cells) throws BadInputException {
    if (columns * BYTES_PER_COLUMN + Values.heapBytes(cells) > machine / 2) {
      throw file.error(
          "too many of its columns are chosen, where a worker's tasks have %d MiB. Split them over several scans, or give the workers more --memory"
              .formatted(machine >> 20));
    }
  }

  /** For the phenotypes' sets of usable rows and their buffers, and then for their values. */
  public static long forPhenotypes(long machine) {
    return machine / 3;
  }

  /** What is on the heap wherever its values are. */
  public static long bytesPerPhenotype(int rows) {
    return rows / Byte.SIZE + BYTES_PER_COLUMN;
  }

  long mostPhenotypes(int rows) {
    return Math.min(MAX_PHENOTYPES, forPhenotypes(machine) / bytesPerPhenotype(rows));
  }

  void checkPhenotypes(int phenotypes, int rows) throws BadInputException {
    if (phenotypes > mostPhenotypes(rows)) {
      throw new BadInputException(
          "A table of %d rows can have %d phenotypes in a scan, where a worker's tasks have %d MiB, and this one has %d. Split them over several scans."
              .formatted(rows, mostPhenotypes(rows), machine >> 20, phenotypes));
    }
  }
}
