package roost.scan.genotype;

/** A reusable list of indexes, in order. */
public final class IndexList {
  /** Bits are taken this many at a time, since overshooting is cheaper than a wrong guess. */
  private static final int STRIDE = 4;

  private int[] indexes = {};
  private int size;

  /** Lists the bits of a set. */
  public void setTo(long[] set, int words) {
    int[] found = resize(Long.SIZE * words + STRIDE);
    int count = 0;
    for (int word = 0; word < words; word++) {
      long bits = set[word];
      int end = count + Long.bitCount(bits);
      do {
        for (int i = 0; i < STRIDE; i++, bits &= bits - 1) {
          found[count + i] = (word << 6) + Long.numberOfTrailingZeros(bits);
        }
        count += STRIDE;
      } while (count < end);
      count = end;
    }
    size = count;
  }

  public int size() {
    return size;
  }

  /** Valid until the next list is made. Only the first {@link #size} count. */
  public int[] indexes() {
    return indexes;
  }

  /** Makes it a list of this size, which the caller fills. */
  int[] resize(int count) {
    if (indexes.length < count) {
      indexes = new int[count + count / 4];
    }
    size = count;
    return indexes;
  }
}
