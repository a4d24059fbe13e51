package roost.scan.stats;

/**
 * A quick exponential for loops over samples. Math's may differ between processors, and
 * StrictMath's branches on each argument.
 */
public final class Exponential {
  /** Arguments are held within this, so that a few results can be multiplied safely. */
  static final double LIMIT = 200;

  private static final int TABLE_BITS = 8;
  private static final double STEP = StrictMath.log(2) / (1 << TABLE_BITS);
  private static final double[] POWERS = new double[1 << TABLE_BITS];

  /** Adding it rounds a number, and leaves the result in the low bits. */
  private static final double ROUNDER = 0x1.8p52;

  static {
    for (int i = 0; i < POWERS.length; i++) {
      POWERS[i] = StrictMath.exp(i * STEP);
    }
  }

  private Exponential() {}

  /** Right to 13 digits. */
  public static double of(double argument) {
    double x = Math.abs(argument) < LIMIT ? argument : Math.copySign(LIMIT, argument);
    double rounded = x * (1 / STEP) + ROUNDER;
    long steps = (int) Double.doubleToRawLongBits(rounded);
    double rest = x - (rounded - ROUNDER) * STEP;
    double series = 1 + rest + rest * rest * (0.5 + rest * (1.0 / 6 + rest * (1.0 / 24)));
    long power = Double.doubleToRawLongBits(POWERS[(int) steps & (POWERS.length - 1)]);
    return series * Double.longBitsToDouble(power + (steps >> TABLE_BITS << 52));
  }
}
