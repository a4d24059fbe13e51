package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;
import static roost.scan.casecontrol.SlotSums.RUN;

import java.util.List;
import jdk.incubator.vector.FloatVector;
import roost.scan.sums.Listed;

/** Sums over slots of one tile, whose covariates and odds stay in the cache for a whole block. */
final class TileSummer {
  /** With two vectors each, their sums fit AVX2's registers. */
  static final int LANES_AT_ONCE = 4;

  private static final int TILE_FLOATS = Integer.getInteger("tile",150000);

  /** The slots of a tile. It decides where sums are rounded, so only the design may change it. */
  final int size;

  private final Samples samples;
  private final float[] odds;
  private final float[] amounts = new float[RUN];
  private final float[] factors = new float[RUN * STRIP];
  private final float[] strips = new float[SlotSums.KINDS * STRIP];
  private final int[] oddsAt = new int[RUN];
  private final int[] covariatesAt = new int[RUN];
  private int first;
  private int width;

  TileSummer(Samples samples) {
    this.samples = samples;
    size = Floats.roundUp(TILE_FLOATS / (samples.slopes + STRIP) + 1, Long.SIZE);
    odds = new float[(Math.min(size, samples.slots) + 1) * STRIP];
  }

  /** Lays a tile of each disease's odds side by side. */
  void load(List<float[]> panel, int from, int to) {
    first = from;
    width = panel.size();
    for (int start = from; start < to; start += Long.SIZE) {
      int end = Math.min(to, start + Long.SIZE);
      for (int lane = 0; lane < width; lane++) {
        float[] own = panel.get(lane);
        for (int slot = start; slot < end; slot++) {
          odds[(slot - from) * width + lane] = own[slot];
        }
      }
    }
  }

  /**
   * Adds the slots of a list that lie in the tile. Without units, each has an amount of 1.
   *
   * @param from where they start in the list
   * @param byResidual whether a slot's factor is gr, and not wg
   * @return where they end
   */
  int add(Listed list, int from, boolean hasUnits, boolean byResidual, SlotSums sums) {
    int[] slots = list.slots();
    int at = from;
    while (at < list.to() && slots[at] < first + size) {
      int level = samples.design.level(slots[at]);
      int end = Math.min(first + size, samples.design.endOfLevel(slots[at]));
      int count = 0;
      for (; count < RUN && at < list.to() && slots[at] < end; count++, at++) {
        oddsAt[count] = (slots[at] - first) * width;
        covariatesAt[count] = slots[at] * samples.slopes;
        amounts[count] = hasUnits ? list.units()[at] : 1;
      }
      addRun(count, byResidual, sums.recent);
      sums.addRun(strips, level, count);
    }
    return at;
  }

  /** How far apart the lanes' sums of covariates lie. */
  static int stride(int slopes) {
    return (slopes + 2 * LANES - 1) & -(2 * LANES);
  }

  private void addRun(int count, boolean byResidual, float[] sums) {
    for (int lane = 0; lane < width; lane += LANES) {
      weigh(lane, count, byResidual ? 1 : 0);
    }
    int stride = stride(samples.slopes);
    for (int column = 0; column < samples.slopes; column += 2 * LANES) {
      for (int lane = 0; lane < width; lane += LANES_AT_ONCE) {
        multiply(lane, column, count, sums, stride);
      }
    }
  }

  /** Sets the factors, and the strips of sums that need no covariates. */
  private void weigh(int lane, int count, float residualsPart) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector amount = zero;
    FloatVector caseAmount = zero;
    FloatVector score = zero;
    FloatVector scoreSize = zero;
    FloatVector squares = zero;
    FloatVector usable = zero;
    FloatVector cases = zero;
    FloatVector total = zero;
    for (int i = 0; i < count; i++) {
      FloatVector signed = fromArray(FLOATS, odds, oddsAt[i] + lane);
      FloatVector g = broadcast(FLOATS, amounts[i]);
      FloatVector size = signed.abs();
      FloatVector has = zero.blend(1, size.compare(GT, 0));
      FloatVector isCase = zero.blend(1, signed.compare(GT, 0));
      FloatVector inverse = broadcast(FLOATS, 1f).div(size.add(1));
      FloatVector scored = signed.mul(inverse).mul(g);
      FloatVector weighted = scored.abs().mul(inverse);
      FloatVector factor = scored.mul(residualsPart).add(weighted.mul(1 - residualsPart));
      factor.intoArray(factors, i * STRIP + lane);
      amount = has.fma(g, amount);
      caseAmount = isCase.fma(g, caseAmount);
      score = score.add(scored);
      scoreSize = scoreSize.add(scored.abs());
      squares = weighted.fma(g, squares);
      usable = usable.add(has);
      cases = cases.add(isCase);
      total = total.add(factor);
    }
    amount.intoArray(strips, SlotSums.AMOUNT * STRIP + lane);
    caseAmount.intoArray(strips, SlotSums.CASE_AMOUNT * STRIP + lane);
    score.intoArray(strips, SlotSums.SCORE * STRIP + lane);
    scoreSize.intoArray(strips, SlotSums.SCORE_SIZE * STRIP + lane);
    squares.intoArray(strips, SlotSums.SQUARES * STRIP + lane);
    usable.intoArray(strips, SlotSums.COUNT * STRIP + lane);
    cases.intoArray(strips, SlotSums.CASES * STRIP + lane);
    total.intoArray(strips, SlotSums.FACTORS * STRIP + lane);
  }

  /** Adds two vectors of covariates for four lanes. */
  private void multiply(int lane, int column, int count, float[] sums, int stride) {
    int at = lane * stride + column;
    FloatVector a0 = fromArray(FLOATS, sums, at);
    FloatVector a1 = fromArray(FLOATS, sums, at + LANES);
    FloatVector b0 = fromArray(FLOATS, sums, at + stride);
    FloatVector b1 = fromArray(FLOATS, sums, at + stride + LANES);
    FloatVector c0 = fromArray(FLOATS, sums, at + 2 * stride);
    FloatVector c1 = fromArray(FLOATS, sums, at + 2 * stride + LANES);
    FloatVector d0 = fromArray(FLOATS, sums, at + 3 * stride);
    FloatVector d1 = fromArray(FLOATS, sums, at + 3 * stride + LANES);
    float[] covariates = samples.covariates;
    for (int i = 0; i < count; i++) {
      FloatVector low = fromArray(FLOATS, covariates, covariatesAt[i] + column);
      FloatVector high = fromArray(FLOATS, covariates, covariatesAt[i] + column + LANES);
      FloatVector factor = broadcast(FLOATS, factors[i * STRIP + lane]);
      a0 = low.fma(factor, a0);
      a1 = high.fma(factor, a1);
      factor = broadcast(FLOATS, factors[i * STRIP + lane + 1]);
      b0 = low.fma(factor, b0);
      b1 = high.fma(factor, b1);
      factor = broadcast(FLOATS, factors[i * STRIP + lane + 2]);
      c0 = low.fma(factor, c0);
      c1 = high.fma(factor, c1);
      factor = broadcast(FLOATS, factors[i * STRIP + lane + 3]);
      d0 = low.fma(factor, d0);
      d1 = high.fma(factor, d1);
    }
    a0.intoArray(sums, at);
    a1.intoArray(sums, at + LANES);
    b0.intoArray(sums, at + stride);
    b1.intoArray(sums, at + stride + LANES);
    c0.intoArray(sums, at + 2 * stride);
    c1.intoArray(sums, at + 2 * stride + LANES);
    d0.intoArray(sums, at + 3 * stride);
    d1.intoArray(sums, at + 3 * stride + LANES);
  }
}
