package roost.scan.vcf;

/** A reusable list of sample columns, in order. */
public final class ColumnList {
  /** Columns are taken this many at a time, since overshooting is cheaper than a wrong guess. */
  private static final int STRIDE = 4;

  private int[] columns = {};

  /** Lists the columns that are in both bit sets, and returns how many there are. */
  public int list(long[] set, long[] mask, int words) {
    int[] found = reserve(Long.SIZE * words + STRIDE);
    int count = 0;
    for (int word = 0; word < words; word++) {
      long bits = set[word] & mask[word];
      int end = count + Long.bitCount(bits);
      do {
        for (int i = 0; i < STRIDE; i++, bits &= bits - 1) {
          found[count + i] = (word << 6) + Long.numberOfTrailingZeros(bits);
        }
        count += STRIDE;
      } while (count < end);
      count = end;
    }
    return count;
  }

  /** Valid until the next list is made. */
  public int[] columns() {
    return columns;
  }

  int[] reserve(int count) {
    if (columns.length < count) {
      columns = new int[2 * count];
    }
    return columns;
  }
}
