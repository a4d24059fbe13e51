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

/** Sums over slots of one tile, whose covariates and odds stay near for a whole block. */
final class TileSummer {
  /**
   * Up to this width, vectors run across covariates and not across lanes. The bits are the same.
   */
  static final int NARROW = 3;

  /** Enough sums to keep the multipliers busy, and few enough for AVX2's registers. */
  private static final int COLUMNS_AT_ONCE = 10;

  private static final int TILE_FLOATS = 600_000;

  /** The slots of a tile. It decides where sums are rounded, so only the design may change it. */
  final int size;

  private final Samples samples;
  private final float[] odds;
  private final float[] amounts = new float[RUN];
  private final float[] factors = new float[RUN * STRIP];
  private final float[] strips;
  private final float[] ofOneLane = new float[2 * LANES];
  private final int[] oddsAt = new int[RUN];
  private final int[] covariatesAt = new int[RUN];
  private int first;
  private int width;

  TileSummer(Samples samples) {
    this.samples = samples;
    size = Floats.roundUp(TILE_FLOATS / (samples.slopes + STRIP) + 1, Long.SIZE);
    strips = new float[(SlotSums.KINDS + Floats.roundUp(samples.slopes, COLUMNS_AT_ONCE)) * STRIP];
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
   * @param byResidual whether a slot's factor is r, and not wg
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
      addRun(count, byResidual);
      sums.addRun(strips, level);
    }
    return at;
  }

  private void addRun(int count, boolean byResidual) {
    for (int lane = 0; lane < width; lane += LANES) {
      if (byResidual) {
        takeResiduals(lane, count);
      } else {
        weigh(lane, count);
      }
    }
    for (int lane = 0; lane < width; lane += width <= NARROW ? 1 : LANES) {
      if (width <= NARROW) {
        multiplyOne(lane, count);
      } else {
        for (int column = 0; column < samples.slopes; column += COLUMNS_AT_ONCE) {
          multiply(lane, column, count);
        }
      }
    }
  }

  /** Sets the factors to r, and the strips that the uncalled need beside the covariates'. */
  private void takeResiduals(int lane, int count) {
    FloatVector total = FloatVector.zero(FLOATS);
    FloatVector scoreSize = total;
    FloatVector usable = total;
    FloatVector cases = total;
    for (int i = 0; i < count; i++) {
      FloatVector signed = fromArray(FLOATS, odds, oddsAt[i] + lane);
      FloatVector size = signed.abs();
      FloatVector residual = signed.div(size.add(1));
      residual.intoArray(factors, i * STRIP + lane);
      total = total.add(residual);
      scoreSize = scoreSize.add(residual.abs());
      usable = usable.add(1, size.compare(GT, 0));
      cases = cases.add(1, signed.compare(GT, 0));
    }
    scoreSize.intoArray(strips, SlotSums.SCORE_SIZE * STRIP + lane);
    usable.intoArray(strips, SlotSums.COUNT * STRIP + lane);
    cases.intoArray(strips, SlotSums.CASES * STRIP + lane);
    total.intoArray(strips, SlotSums.FACTORS * STRIP + lane);
  }

  /** Sets the factors to wg, and the strips of all sums that need no covariates. */
  private void weigh(int lane, int count) {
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
      weighted.intoArray(factors, i * STRIP + lane);
      amount = has.fma(g, amount);
      caseAmount = isCase.fma(g, caseAmount);
      score = score.add(scored);
      scoreSize = scoreSize.add(scored.abs());
      squares = weighted.fma(g, squares);
      usable = usable.add(has);
      cases = cases.add(isCase);
      total = total.add(weighted);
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

  /** Sets one lane of all covariates' strips. */
  private void multiplyOne(int lane, int count) {
    float[] covariates = samples.covariates;
    for (int column = 0; column < samples.slopes; column += 2 * LANES) {
      FloatVector low = FloatVector.zero(FLOATS);
      FloatVector high = low;
      for (int i = 0; i < count; i++) {
        FloatVector factor = broadcast(FLOATS, factors[i * STRIP + lane]);
        low = fromArray(FLOATS, covariates, covariatesAt[i] + column).fma(factor, low);
        high = fromArray(FLOATS, covariates, covariatesAt[i] + column + LANES).fma(factor, high);
      }
      low.intoArray(ofOneLane, 0);
      high.intoArray(ofOneLane, LANES);
      for (int j = 0; j < Math.min(2 * LANES, samples.slopes - column); j++) {
        strips[(SlotSums.KINDS + column + j) * STRIP + lane] = ofOneLane[j];
      }
    }
  }

  /** Sets the strips of ten covariates. */
  private void multiply(int lane, int column, int count) {
    FloatVector s0 = FloatVector.zero(FLOATS);
    FloatVector s1 = s0;
    FloatVector s2 = s0;
    FloatVector s3 = s0;
    FloatVector s4 = s0;
    FloatVector s5 = s0;
    FloatVector s6 = s0;
    FloatVector s7 = s0;
    FloatVector s8 = s0;
    FloatVector s9 = s0;
    float[] covariates = samples.covariates;
    for (int i = 0; i < count; i++) {
      FloatVector factor = fromArray(FLOATS, factors, i * STRIP + lane);
      int at = covariatesAt[i] + column;
      s0 = factor.fma(broadcast(FLOATS, covariates[at]), s0);
      s1 = factor.fma(broadcast(FLOATS, covariates[at + 1]), s1);
      s2 = factor.fma(broadcast(FLOATS, covariates[at + 2]), s2);
      s3 = factor.fma(broadcast(FLOATS, covariates[at + 3]), s3);
      s4 = factor.fma(broadcast(FLOATS, covariates[at + 4]), s4);
      s5 = factor.fma(broadcast(FLOATS, covariates[at + 5]), s5);
      s6 = factor.fma(broadcast(FLOATS, covariates[at + 6]), s6);
      s7 = factor.fma(broadcast(FLOATS, covariates[at + 7]), s7);
      s8 = factor.fma(broadcast(FLOATS, covariates[at + 8]), s8);
      s9 = factor.fma(broadcast(FLOATS, covariates[at + 9]), s9);
    }
    int to = (SlotSums.KINDS + column) * STRIP + lane;
    s0.intoArray(strips, to);
    s1.intoArray(strips, to + STRIP);
    s2.intoArray(strips, to + 2 * STRIP);
    s3.intoArray(strips, to + 3 * STRIP);
    s4.intoArray(strips, to + 4 * STRIP);
    s5.intoArray(strips, to + 5 * STRIP);
    s6.intoArray(strips, to + 6 * STRIP);
    s7.intoArray(strips, to + 7 * STRIP);
    s8.intoArray(strips, to + 8 * STRIP);
    s9.intoArray(strips, to + 9 * STRIP);
  }
}
