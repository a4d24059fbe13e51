package roost.scan.sums;

/**
 * Brings values into the cache before their use. Java can't ask for that, but in a short loop that
 * only reads, the processor waits for many lines at once.
 */
final class Fetch {
  private static final int LINE_BYTES = 64;
  static final int INTS_IN_LINE = LINE_BYTES / Integer.BYTES;
  private static final int DOUBLES_IN_LINE = LINE_BYTES / Double.BYTES;

  @SuppressWarnings("unused")
  private static long kept;

  private Fetch() {}

  static void stretch(double[] values, int from, int to) {
    long read = 0;
    for (int i = from; i < to; i += DOUBLES_IN_LINE) {
      read ^= Double.doubleToRawLongBits(values[i]);
    }
    keep(read);
  }

  /** Some slots' rows of a table. */
  static void rows(double[] table, int length, int[] slots, int from, int to) {
    long read = 0;
    for (int column = 0; column < length + DOUBLES_IN_LINE - 1; column += DOUBLES_IN_LINE) {
      int within = Math.min(column, length - 1);
      for (int i = from; i < to; i++) {
        read ^= Double.doubleToRawLongBits(table[slots[i] * length + within]);
      }
    }
    keep(read);
  }

  /** Stops the compiler from leaving the reads out. It hardly ever writes, as all cores call it. */
  static void keep(long read) {
    if (read == Long.MAX_VALUE) {
      kept = read;
    }
  }
}
