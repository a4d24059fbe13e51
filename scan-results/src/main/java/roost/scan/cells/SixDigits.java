package roost.scan.cells;

import java.util.stream.IntStream;
import roost.scan.text.ByteWriter;

/** Prints numbers as C's {@code %g} does, with no object made. */
public final class SixDigits {
  private static final int DIGITS = 6;
  private static final int LARGEST_POWER = 300;
  private static final double LN_10 = StrictMath.log(10);
  private static final double[] POWERS_OF_TEN =
      IntStream.rangeClosed(0, LARGEST_POWER).mapToDouble(i -> StrictMath.pow(10, i)).toArray();

  private SixDigits() {}

  /** Prints a finite number. */
  public static void print(double value, ByteWriter out) {
    if (value == 0) {
      out.put('0');
      return;
    }
    if (value < 0) {
      out.put('-');
    }
    double size = Math.abs(value);
    if (isExtreme(size)) {
      printFromLog10(StrictMath.log10(size), out);
      return;
    }
    int exponent = firstDigitExponent(size);
    printRounded(shift(size, DIGITS - 1 - exponent), exponent, out);
  }

  /** Prints a positive number that may be beyond the range of a double. */
  public static void printFromLog10(double log10, ByteWriter out) {
    printRounded(sixDigitsOfLog10(log10), (long) Math.floor(log10), out);
  }

  /** The number that {@link #print} gives. */
  public static double round(double value) {
    if (value == 0 || isExtreme(Math.abs(value))) {
      return value == 0 ? 0 : value;
    }
    int places = DIGITS - 1 - firstDigitExponent(Math.abs(value));
    return shift(Math.rint(shift(value, places)), -places);
  }

  /** The logarithm of the number that {@link #printFromLog10} gives. */
  public static double roundLog10(double log10) {
    return Math.floor(log10)
        + (StrictMath.log10(Math.rint(sixDigitsOfLog10(log10))) - (DIGITS - 1));
  }

  /** Only its rounding counts, so the strict power is needed only near a tie. */
  private static double sixDigitsOfLog10(double log10) {
    double exponent = log10 - Math.floor(log10) + DIGITS - 1;
    double quick = Math.exp(LN_10 * exponent); // It errs by under 1e-8 on any processor.
    return Math.abs(quick - Math.rint(quick)) < 0.4999 ? quick : StrictMath.pow(10, exponent);
  }

  private static boolean isExtreme(double size) {
    return Math.abs(roughExponent(size)) > LARGEST_POWER - 2 * DIGITS;
  }

  /** 1233 / 4096 is about log10(2). */
  private static int roughExponent(double size) {
    return (Math.getExponent(size) * 1233) >> 12;
  }

  private static int firstDigitExponent(double size) {
    int exponent = roughExponent(size);
    double scaled = shift(size, DIGITS - 1 - exponent);
    while (scaled >= 1e6 || scaled < 99_999.99) {
      exponent += scaled >= 1e6 ? 1 : -1;
      scaled = shift(size, DIGITS - 1 - exponent);
    }
    return exponent;
  }

  private static double shift(double value, int places) {
    return places >= 0 ? value * POWERS_OF_TEN[places] : value / POWERS_OF_TEN[-places];
  }

  private static void printRounded(double sixDigits, long firstDigitExponent, ByteWriter out) {
    int digits = (int) Math.rint(sixDigits);
    long exponent = firstDigitExponent;
    if (digits == 1_000_000) {
      digits /= 10;
      exponent++;
    }
    if (exponent >= -4 && exponent < DIGITS) {
      printFixed(digits, DIGITS - 1 - (int) exponent, out);
      return;
    }
    printFixed(digits, DIGITS - 1, out);
    out.put('e').put(exponent < 0 ? '-' : '+');
    if (Math.abs(exponent) < 10) {
      out.put('0');
    }
    out.putDecimal(Math.abs(exponent));
  }

  private static void printFixed(int digits, int decimals, ByteWriter out) {
    int kept = digits;
    int places = decimals;
    for (; places > 0 && kept % 10 == 0; places--) {
      kept /= 10;
    }
    out.putDecimal(kept / (int) POWERS_OF_TEN[places]);
    if (places > 0) {
      out.put('.').putDigits(kept, places);
    }
  }
}
