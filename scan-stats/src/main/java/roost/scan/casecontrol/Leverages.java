package roost.scan.casecontrol;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.WholeFit;
import roost.scan.support.DoubleStore;

/**
 * How far single samples can sway a null model, from which the first tier bounds its errors.
 *
 * @param spreads by slot, a little over xᵀH⁻¹x
 * @param whole H, over all samples
 * @param kept the covariates and levels that aren't redundant
 * @param rank how many those are
 * @param farthest the largest spread
 * @param quartic bounds Σw(x·v)⁴ for all v with vᵀHv = 1
 * @param pearson Σr²/w
 * @param usualWeight few samples have much more
 * @param overPlain see {@link PlainSquares#over}
 */
@SuppressWarnings("ArrayRecordComponent")
record Leverages(
    CoarseSpreads spreads,
    Information whole,
    boolean[] kept,
    int rank,
    double farthest,
    double quartic,
    double pearson,
    float usualWeight,
    double overPlain) {

  /** The fit's spreads may be those of the step before its last. */
  static final double MARGIN = 1.05;

  /** As a multiple of the mean. */
  private static final double USUAL_WEIGHT = 2;

  /** H must have so many times what rounding can do to it, in every direction. */
  private static final double CLEARANCE = 100;

  /**
   * Returns null for a model that the first tier can't start from: one with samples whose outcome
   * is certain or nearly so, or whose sums have too few digits.
   */
  static @Nullable Leverages of(
      Samples samples,
      WholeFit fit,
      float[] weights,
      Information whole,
      Overall overall,
      DoubleStore store)
      throws IOException {
    if (fit.hasCertain() || !fit.deep().isEmpty()) {
      return null;
    }
    Solver solver = new Solver(samples);
    solver.matrix.set(whole);
    Overall.removeRounding(
        i -> CLEARANCE * whole.diagonal(i), CLEARANCE * overall.gridError, solver.matrix);
    boolean[] kept = new boolean[whole.size];
    for (int i = 0; i < kept.length; i++) {
      kept[i] = whole.diagonal(i) > 0;
    }
    solver.factor(kept);
    if (solver.keptSlopes() != fit.slopes() || !solver.keepsAll(kept, whole.columns)) {
      return null;
    }
    int rank = 0;
    for (int i = 0; i < kept.length; i++) {
      kept[i] = solver.keeps(i);
      rank += kept[i] ? 1 : 0;
    }
    float[] odds = fit.odds();
    float[] spreads = new float[samples.slots];
    double farthest = 0;
    double pearson = 0;
    double weight = 0;
    for (int slot = 0; slot < spreads.length; slot++) {
      spreads[slot] = odds[slot] == 0 ? 0 : (float) MARGIN * fit.spreads()[slot];
      farthest = spreads[slot] > farthest ? spreads[slot] : farthest;
      pearson += Math.abs(odds[slot]);
      weight += weights[slot];
    }
    CoarseSpreads coarse = new CoarseSpreads(spreads, store);
    return new Leverages(
        coarse,
        whole,
        kept,
        rank,
        farthest,
        quartic(weights, spreads),
        pearson,
        (float) (USUAL_WEIGHT * weight / overall.usable),
        MARGIN * new PlainSquares(samples).over(whole, kept));
  }

  /** No (x·v)² passes its spread s, so for any cut c the sum is at most c + Σws·max(0, s − c). */
  private static double quartic(float[] weights, float[] spreads) {
    int shift = 21; // Leaves four bins to a doubling.
    double[] leverages = new double[1 << (Float.SIZE - 1 - shift)];
    double[] products = new double[leverages.length];
    for (int slot = 0; slot < weights.length; slot++) {
      int bin = Float.floatToRawIntBits(Math.abs(spreads[slot])) >>> shift;
      double leverage = weights[slot] * spreads[slot];
      leverages[bin] += leverage;
      products[bin] += leverage * spreads[slot];
    }
    double least = Double.POSITIVE_INFINITY;
    double leverage = 0;
    double product = 0;
    for (int bin = Float.floatToRawIntBits(Float.MAX_VALUE) >>> shift; bin >= 0; bin--) {
      leverage += leverages[bin];
      product += products[bin];
      double cut = Float.intBitsToFloat(bin << shift);
      least = Math.min(least, cut + Math.max(0, product - cut * leverage));
    }
    return least;
  }
}
