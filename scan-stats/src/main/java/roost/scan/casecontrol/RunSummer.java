package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.PanelTile.BENDS;
import static roost.scan.casecontrol.PanelTile.LEVERAGES;
import static roost.scan.casecontrol.PanelTile.RESIDUALS;
import static roost.scan.casecontrol.PanelTile.ROW;
import static roost.scan.casecontrol.PanelTile.WEIGHTS;
import static roost.scan.casecontrol.PanelTile.WIDTH;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;

/** Sums a run of a {@link PanelTile}'s slots. Each lane takes them in order. It is reused. */
final class RunSummer {
  /** The caller sets each slot's g, unless r is the factor. */
  final float[] amounts = new float[SlotSums.RUN];

  /** A row of lanes for each kind of {@link SlotSums}, and then for each covariate. */
  final float[] sums;

  private final PanelTile tile;
  private final RunProducts products;

  RunSummer(Samples samples, PanelTile tile) {
    this.tile = tile;
    products = new RunProducts(samples);
    sums =
        new float[(SlotSums.KINDS + Floats.roundUp(samples.slopes, RunProducts.COLUMNS)) * WIDTH];
  }

  /** The factor is r, or else wg. */
  void sum(int[] slots, int from, int count, boolean byResidual) {
    for (int lane = 0; lane < tile.width; lane += 2 * LANES) {
      int base = lane - tile.firstSlot * ROW;
      if (byResidual) {
        takeResiduals(slots, from, count, base, lane);
      } else {
        weigh(slots, from, count, base, lane);
      }
    }
    products.multiply(slots, from, count, tile.width, sums, SlotSums.KINDS * WIDTH);
  }

  /** For two vectors, sets the factors to r, and the sums that the uncalled need beside. */
  private void takeResiduals(int[] slots, int from, int count, int base, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector lowTotal = zero;
    FloatVector lowSway = zero;
    FloatVector lowUsable = zero;
    FloatVector lowCases = zero;
    FloatVector lowWeight = zero;
    FloatVector highTotal = zero;
    FloatVector highSway = zero;
    FloatVector highUsable = zero;
    FloatVector highCases = zero;
    FloatVector highWeight = zero;
    float[] terms = tile.terms;
    float[] factors = products.factors;
    for (int i = 0; i < count; i++) {
      int at = slots[from + i] * ROW + base;
      int to = i * WIDTH + lane;
      FloatVector residual = fromArray(FLOATS, terms, at + RESIDUALS);
      residual.intoArray(factors, to);
      lowTotal = lowTotal.add(residual);
      lowSway = lowSway.add(fromArray(FLOATS, terms, at + LEVERAGES));
      lowUsable = lowUsable.add(1, residual.compare(NE, 0));
      lowWeight = lowWeight.add(weightOf(residual));
      lowCases = lowCases.add(1, residual.compare(GT, 0));
      residual = fromArray(FLOATS, terms, at + RESIDUALS + LANES);
      residual.intoArray(factors, to + LANES);
      highTotal = highTotal.add(residual);
      highSway = highSway.add(fromArray(FLOATS, terms, at + LEVERAGES + LANES));
      highUsable = highUsable.add(1, residual.compare(NE, 0));
      highWeight = highWeight.add(weightOf(residual));
      highCases = highCases.add(1, residual.compare(GT, 0));
    }
    zero.add(lowTotal).intoArray(sums, SlotSums.FACTORS * WIDTH + lane);
    zero.add(lowSway).intoArray(sums, SlotSums.SWAY * WIDTH + lane);
    zero.add(lowUsable).intoArray(sums, SlotSums.COUNT * WIDTH + lane);
    zero.add(lowWeight).intoArray(sums, SlotSums.SQUARES * WIDTH + lane);
    zero.add(lowCases).intoArray(sums, SlotSums.CASES * WIDTH + lane);
    zero.add(highTotal).intoArray(sums, SlotSums.FACTORS * WIDTH + lane + LANES);
    zero.add(highSway).intoArray(sums, SlotSums.SWAY * WIDTH + lane + LANES);
    zero.add(highUsable).intoArray(sums, SlotSums.COUNT * WIDTH + lane + LANES);
    zero.add(highWeight).intoArray(sums, SlotSums.SQUARES * WIDTH + lane + LANES);
    zero.add(highCases).intoArray(sums, SlotSums.CASES * WIDTH + lane + LANES);
  }

  /** The same with wg, and the sums of all sums that need no covariates. */
  private void weigh(int[] slots, int from, int count, int base, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector lowAmount = zero;
    FloatVector lowCaseAmount = zero;
    FloatVector lowScore = zero;
    FloatVector lowSquares = zero;
    FloatVector lowSway = zero;
    FloatVector lowUsable = zero;
    FloatVector lowTotal = zero;
    FloatVector highAmount = zero;
    FloatVector highCaseAmount = zero;
    FloatVector highScore = zero;
    FloatVector highSquares = zero;
    FloatVector highSway = zero;
    FloatVector highUsable = zero;
    FloatVector highTotal = zero;
    float[] terms = tile.terms;
    float[] factors = products.factors;
    for (int i = 0; i < count; i++) {
      int at = slots[from + i] * ROW + base;
      int to = i * WIDTH + lane;
      FloatVector g = broadcast(FLOATS, amounts[i]);
      FloatVector square = g.mul(g);
      FloatVector residual = fromArray(FLOATS, terms, at + RESIDUALS);
      lowSway = fromArray(FLOATS, terms, at + BENDS).fma(square, lowSway);
      FloatVector weighted = fromArray(FLOATS, terms, at + WEIGHTS).mul(g);
      weighted.intoArray(factors, to);
      VectorMask<Float> has = residual.compare(NE, 0);
      lowAmount = lowAmount.add(g, has);
      lowUsable = lowUsable.add(1, has);
      lowCaseAmount = lowCaseAmount.add(g, residual.compare(GT, 0));
      lowScore = residual.fma(g, lowScore);
      lowSquares = weighted.fma(g, lowSquares);
      lowTotal = lowTotal.add(weighted);
      residual = fromArray(FLOATS, terms, at + RESIDUALS + LANES);
      highSway = fromArray(FLOATS, terms, at + BENDS + LANES).fma(square, highSway);
      weighted = fromArray(FLOATS, terms, at + WEIGHTS + LANES).mul(g);
      weighted.intoArray(factors, to + LANES);
      has = residual.compare(NE, 0);
      highAmount = highAmount.add(g, has);
      highUsable = highUsable.add(1, has);
      highCaseAmount = highCaseAmount.add(g, residual.compare(GT, 0));
      highScore = residual.fma(g, highScore);
      highSquares = weighted.fma(g, highSquares);
      highTotal = highTotal.add(weighted);
    }
    zero.add(lowAmount).intoArray(sums, SlotSums.AMOUNT * WIDTH + lane);
    zero.add(lowCaseAmount).intoArray(sums, SlotSums.CASE_AMOUNT * WIDTH + lane);
    zero.add(lowScore).intoArray(sums, SlotSums.SCORE * WIDTH + lane);
    zero.add(lowSquares).intoArray(sums, SlotSums.SQUARES * WIDTH + lane);
    zero.add(lowSway).intoArray(sums, SlotSums.SWAY * WIDTH + lane);
    zero.add(lowUsable).intoArray(sums, SlotSums.COUNT * WIDTH + lane);
    zero.add(lowTotal).intoArray(sums, SlotSums.FACTORS * WIDTH + lane);
    zero.add(highAmount).intoArray(sums, SlotSums.AMOUNT * WIDTH + lane + LANES);
    zero.add(highCaseAmount).intoArray(sums, SlotSums.CASE_AMOUNT * WIDTH + lane + LANES);
    zero.add(highScore).intoArray(sums, SlotSums.SCORE * WIDTH + lane + LANES);
    zero.add(highSquares).intoArray(sums, SlotSums.SQUARES * WIDTH + lane + LANES);
    zero.add(highSway).intoArray(sums, SlotSums.SWAY * WIDTH + lane + LANES);
    zero.add(highUsable).intoArray(sums, SlotSums.COUNT * WIDTH + lane + LANES);
    zero.add(highTotal).intoArray(sums, SlotSums.FACTORS * WIDTH + lane + LANES);
  }

  /** w from r, which saves fetching it. Only its last bits differ. */
  private static FloatVector weightOf(FloatVector residual) {
    FloatVector size = residual.abs();
    return size.sub(size.mul(size));
  }
}
