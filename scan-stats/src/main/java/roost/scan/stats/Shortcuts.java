package roost.scan.stats;

/**
 * Which case/control rows a shortcut may settle, for single variants and genes alike. A shortcut's
 * error figure covers only the errors that were foreseen, so the rows that matter most don't rest
 * on it.
 */
public final class Shortcuts {
  /** Rows from here on get reported, and followed up. */
  private static final double HIT = -5;

  /** With such a Z and V, a row is likely to be a hit. */
  private static final double HIT_Z = 5.2;

  private static final double AMPLE_VARIANCE = 10;

  private Shortcuts() {}

  /** Judges by U and V alone, so that no error of a tail can hide a strong hit. */
  public static boolean seemsHit(double score, double variance) {
    return variance > AMPLE_VARIANCE && score * score > HIT_Z * HIT_Z * variance;
  }

  /** The stated accuracy of a log₁₀ P. A shortcut uses a share, since the methods differ too. */
  public static double accuracyOf(double log10P) {
    return 0.15 + 0.03 * Math.abs(log10P);
  }

  /** Takes the least that it may be. */
  public static boolean mayGive(double log10P) {
    return log10P > HIT;
  }

  /** Takes the most that it may be. */
  public static boolean isSurelyHit(double log10P) {
    return log10P <= HIT;
  }
}
