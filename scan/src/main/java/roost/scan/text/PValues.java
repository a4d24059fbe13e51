package roost.scan.text;

/** Reads the P of a printed row. */
public final class PValues {
  private PValues() {}

  /** The exponent is parsed apart, since the number may be too small for a double. */
  public static double minusLog10(String p) {
    int e = p.indexOf('e');
    return e < 0
        ? -Math.log10(Double.parseDouble(p))
        : -Math.log10(Double.parseDouble(p.substring(0, e))) - Long.parseLong(p.substring(e + 1));
  }
}
