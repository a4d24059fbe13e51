package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.PanelTile.BENDS;
import static roost.scan.casecontrol.PanelTile.RESIDUALS;
import static roost.scan.casecontrol.PanelTile.ROW;
import static roost.scan.casecontrol.PanelTile.WEIGHTS;
import static roost.scan.casecontrol.PanelTile.WIDTH;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;

/** Sums a run of a {@link PanelTile}'s slots. Each lane takes them in order. It is reused. */
final class RunSummer {
  /** The caller sets each slot's g. */
  final float[] amounts = new float[SlotSums.RUN];

  /** How far apart the kinds lie in a walk's floats. */
  final int stride;

  /** A row of lanes for each kind of {@link SlotSums}, and then for each covariate. */
  private final float[] sums;

  private final int kinds;
  private final PanelTile tile;
  private final RunProducts products;

  RunSummer(Samples samples, PanelTile tile, int mostLanes) {
    this.tile = tile;
    stride = mostLanes <= RunProducts.NARROW ? mostLanes : WIDTH;
    kinds = SlotSums.KINDS + samples.slopes;
    products = new RunProducts(samples);
    sums = new float[(kinds + RunProducts.COLUMNS) * WIDTH];
  }

  /** Adds the sums to a walk's floats. The factor is wg. */
  void add(int[] slots, int from, int count, float[] into, int at) {
    for (int lane = 0; lane < tile.width; lane += LANES) {
      weigh(slots, from, count, tile.originOf(lane), lane);
    }
    products.multiply(slots, from, count, tile.width, sums, SlotSums.KINDS * WIDTH);
    // In a loop of its own, many lines are fetched at once.
    if (stride == WIDTH) {
      Floats.add(into, at, sums, kinds * WIDTH);
      return;
    }
    for (int lane = 0; lane < stride; lane++) {
      for (int kind = 0; kind < kinds; kind++) {
        into[at + kind * stride + lane] += sums[kind * WIDTH + lane];
      }
    }
  }

  /** Sets the factors to wg, and all sums that need no covariates. */
  private void weigh(int[] slots, int from, int count, int base, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector amount = zero;
    FloatVector caseAmount = zero;
    FloatVector score = zero;
    FloatVector squares = zero;
    FloatVector sway = zero;
    FloatVector usable = zero;
    FloatVector total = zero;
    float[] terms = tile.terms;
    float[] factors = products.factors;
    for (int i = 0; i < count; i++) {
      int at = slots[from + i] * ROW + base;
      FloatVector g = broadcast(FLOATS, amounts[i]);
      FloatVector residual = fromArray(FLOATS, terms, at + RESIDUALS);
      sway = fromArray(FLOATS, terms, at + BENDS).fma(g.mul(g), sway);
      FloatVector weighted = fromArray(FLOATS, terms, at + WEIGHTS).mul(g);
      weighted.intoArray(factors, i * WIDTH + lane);
      VectorMask<Float> has = residual.compare(NE, 0);
      amount = amount.add(g, has);
      usable = usable.add(1, has);
      caseAmount = caseAmount.add(g, residual.compare(GT, 0));
      score = residual.fma(g, score);
      squares = weighted.fma(g, squares);
      total = total.add(weighted);
    }
    zero.add(amount).intoArray(sums, SlotSums.AMOUNT * WIDTH + lane);
    zero.add(caseAmount).intoArray(sums, SlotSums.CASE_AMOUNT * WIDTH + lane);
    zero.add(score).intoArray(sums, SlotSums.SCORE * WIDTH + lane);
    zero.add(squares).intoArray(sums, SlotSums.SQUARES * WIDTH + lane);
    zero.add(sway).intoArray(sums, SlotSums.SWAY * WIDTH + lane);
    zero.add(usable).intoArray(sums, SlotSums.COUNT * WIDTH + lane);
    zero.add(total).intoArray(sums, SlotSums.FACTORS * WIDTH + lane);
  }
}
