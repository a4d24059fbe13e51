package roost.scan.exact;

/**
 * Follows a Firth's fit whose sums don't show that it is at a peak. Steps of the information's
 * length crawl there, so each is as long as the curvature that the last one met suggests (Barzilai
 * and Borwein 1988). That curvature also shows a peak, and how far it is. See journal/dear-rows.md.
 */
final class Crawl {
  /** In standard errors, for each coefficient. A symmetry could hold the fit at a saddle. */
  private static final double NUDGE = 0.03;

  /** In standard errors. A saddle that repels after the nudge does so with longer steps. */
  private static final double STILL = 1e-4;

  /** The same for the way that is left. It can't be so short past a mere shoulder. */
  private static final double NEAR = 2e-3;

  /** A sample of little weight adds nothing to a step's length, yet may be on its way to much. */
  private static final double STILL_MOVE = 3e-3;

  private static final double LONGEST = 32;

  /** No step is lengthened beyond this move of the log odds, or it might leave the hill. */
  private static final double MOST_MOVE = 1;

  /** What the last two steps met, as shares of the steering matrix's. NaN if unknown. */
  private double curvature = Double.NaN;

  private double curvatureBefore = Double.NaN;

  /** Whitened. */
  static double nudgeOf(int coefficient) {
    return NUDGE * (coefficient % 2 == 0 ? 1 : -1) * (1 + coefficient * 0.618034 % 1) / 2;
  }

  void note(Climb.Step next) {
    curvatureBefore = curvature;
    curvature = next.curvatureMet();
  }

  /** A long step leaves the steep directions to the one after it, so both count. */
  double flattest() {
    return Math.min(1, Math.min(curvature, curvatureBefore));
  }

  boolean isStill(Climb.Step next, double length) {
    return length <= STILL && length <= NEAR * flattest() && next.move() <= STILL_MOVE;
  }

  /** What to multiply the next step by. */
  double lengthening(Climb.Step next) {
    if (Double.isNaN(curvature)) {
      return 1;
    }
    double most = Math.clamp(MOST_MOVE / next.move(), 1, LONGEST);
    return Math.clamp(1 / Math.max(curvature, 1 / most), 0.5, most);
  }
}
