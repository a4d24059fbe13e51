package roost.wire;

/** What Java 17's {@link Math} lacks, for the modules that also run there. */
public final class Numbers {
  private Numbers() {}

  public static long clamp(long value, long least, long most) {
    if (least > most) {
      throw new IllegalArgumentException(least + " > " + most);
    }
    return Math.min(most, Math.max(value, least));
  }

  public static int clamp(long value, int least, int most) {
    return (int) clamp(value, (long) least, (long) most);
  }

  public static long ceilDiv(long dividend, long divisor) {
    return -Math.floorDiv(-dividend, divisor);
  }

  public static int ceilDiv(int dividend, int divisor) {
    return -Math.floorDiv(-dividend, divisor);
  }
}
