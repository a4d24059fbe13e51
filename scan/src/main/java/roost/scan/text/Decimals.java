package roost.scan.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;

/** Parses decimal numbers. Unlike {@link Double#parseDouble}, it refuses 1d, 0x1p3 and Infinity. */
public final class Decimals {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?");

  /** Up to here the digits and the power of ten are exact, so their quotient is rounded right. */
  private static final int EXACT_DIGITS = 15;

  private static final double[] POWERS_OF_TEN = {
    1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
  };

  private Decimals() {}

  /** The number in [from, to), or NaN if that is not a number. */
  public static double parse(byte[] text, int from, int to) {
    boolean negative = from < to && text[from] == '-';
    long mantissa = 0;
    int digits = 0;
    int point = -1;
    for (int at = negative ? from + 1 : from; at < to; at++) {
      int digit = text[at] - '0';
      if (digit >= 0 && digit <= 9 && digits < EXACT_DIGITS) {
        mantissa = 10 * mantissa + digit;
        digits++;
      } else if (text[at] == '.' && point < 0) {
        point = digits;
      } else {
        String unusual = new String(text, from, to - from, ISO_8859_1);
        return NUMBER.matcher(unusual).matches() ? Double.parseDouble(unusual) : Double.NaN;
      }
    }
    if (digits == 0) {
      return Double.NaN;
    }
    double value = point < 0 ? mantissa : mantissa / POWERS_OF_TEN[digits - point];
    return negative ? -value : value;
  }
}
