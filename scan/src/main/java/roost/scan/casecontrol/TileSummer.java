package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;
import static roost.scan.casecontrol.SlotSums.RUN;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import roost.scan.sums.Listed;

/** Sums over slots of one tile, whose covariates and odds stay near for a whole block. */
final class TileSummer {
  /** The most diseases in a panel. */
  static final int WIDEST = 2 * STRIP;

  /**
   * Up to this width, vectors run across covariates and not across lanes. The bits are the same.
   */
  private static final int NARROW = Math.min(3, LANES);

  /** Enough sums to keep the multipliers busy, and few enough for AVX2's registers. */
  private static final int COLUMNS_AT_ONCE = 5;

  /** With less, moving each variant's sums costs more than the second cache saves. */
  private static final int TILE_FLOATS = 400_000;

  private static final int TILES_IN_STRETCH = 3;

  /**
   * The slots of a tile, and of the tiles that are loaded together. They decide where sums are
   * rounded, so only the design may change them.
   */
  final int size;

  final int stretch;

  private final Samples samples;
  private final int lanes;
  private final float[] odds;
  private final float[] amounts = new float[RUN];
  private final float[] factors = new float[RUN * WIDEST];

  /** A run's sums, as {@link SlotSums} has them. */
  private final float[] strips;

  private final float[] ofOneLane = new float[2 * LANES];
  private final int[] oddsAt = new int[RUN];
  private final int[] covariatesAt = new int[RUN];
  private int first;
  private int width;

  /** Takes the width of the widest panel. */
  TileSummer(Samples samples, int widest) {
    this.samples = samples;
    lanes = lanesFor(widest);
    size = Floats.roundUp(TILE_FLOATS / (samples.slopes + WIDEST) + 1, Long.SIZE);
    stretch = TILES_IN_STRETCH * size;
    strips =
        new float
            [(SlotSums.KINDS + Floats.roundUp(samples.slopes, COLUMNS_AT_ONCE)) * lanes + STRIP];
    odds = new float[Math.min(stretch, samples.slots) * widest + STRIP];
  }

  /** The room that each sum takes, for a panel of some width. */
  static int lanesFor(int width) {
    return width <= NARROW ? width : WIDEST;
  }

  /** Lays a stretch of each disease's odds side by side. */
  void load(List<float[]> panel, int from, int to) {
    first = from;
    width = panel.size();
    for (int start = from; start < to; start += Long.SIZE) {
      int end = Math.min(to, start + Long.SIZE);
      for (int lane = 0; lane < width; lane++) {
        load(panel.get(lane), lane, start, end);
      }
    }
  }

  private void load(float[] own, int lane, int from, int to) {
    for (int slot = from, at = (from - first) * width + lane; slot < to; slot++, at += width) {
      odds[at] = own[slot];
    }
  }

  /**
   * Adds the slots of a list that come before an end. Without units, each has an amount of 1.
   *
   * @param from where they start in the list
   * @param byResidual whether a slot's factor is r, and not wg
   * @return where they end
   */
  int add(Listed list, int from, int end, boolean hasUnits, boolean byResidual, SlotSums sums) {
    int[] slots = list.slots();
    int at = from;
    while (at < list.to() && slots[at] < end) {
      int level = samples.design.level(slots[at]);
      int most = Math.min(RUN, list.to() - at);
      int count = locate(slots, at, most, Math.min(end, samples.design.endOfLevel(slots[at])));
      if (hasUnits) {
        takeUnits(list.units(), at, count);
      } else if (!byResidual) {
        Arrays.fill(amounts, 1);
      }
      addRun(count, byResidual);
      sums.addRun(strips, level);
      at += count;
    }
    return at;
  }

  /** Finds the rows of the slots before an end, and counts them. */
  private int locate(int[] slots, int from, int most, int end) {
    int count = most;
    if (slots[from + most - 1] >= end) {
      int place = Arrays.binarySearch(slots, from, from + most, end);
      count = (place < 0 ? ~place : place) - from;
    }
    int first = this.first;
    int width = this.width;
    int slopes = samples.slopes;
    for (int i = 0; i < count; i++) {
      oddsAt[i] = (slots[from + i] - first) * width;
      covariatesAt[i] = slots[from + i] * slopes;
    }
    return count;
  }

  private void takeUnits(char[] units, int from, int count) {
    for (int i = 0; i < count; i++) {
      amounts[i] = units[from + i];
    }
  }

  private void addRun(int count, boolean byResidual) {
    for (int lane = 0; lane < width; lane += LANES) {
      if (byResidual) {
        takeResiduals(lane, count);
      } else {
        weigh(lane, count);
      }
    }
    if (width <= NARROW) {
      for (int lane = 0; lane < width; lane++) {
        multiplyOne(lane, count);
      }
      return;
    }
    for (int lane = 0; lane < width; lane += 2 * LANES) {
      for (int column = 0; column < samples.slopes; column += COLUMNS_AT_ONCE) {
        multiply(lane, column, count);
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
      residual.intoArray(factors, i * WIDEST + lane);
      total = total.add(residual);
      scoreSize = scoreSize.add(residual.abs());
      usable = usable.add(1, size.compare(GT, 0));
      cases = cases.add(1, signed.compare(GT, 0));
    }
    scoreSize.intoArray(strips, SlotSums.SCORE_SIZE * lanes + lane);
    usable.intoArray(strips, SlotSums.COUNT * lanes + lane);
    cases.intoArray(strips, SlotSums.CASES * lanes + lane);
    total.intoArray(strips, SlotSums.FACTORS * lanes + lane);
  }

  /**
   * Sets the factors to wg, and the strips of all sums that need no covariates. In a narrow panel
   * each strip runs over the next, so they are written in order.
   */
  private void weigh(int lane, int count) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector amount = zero;
    FloatVector caseAmount = zero;
    FloatVector score = zero;
    FloatVector scoreSize = zero;
    FloatVector squares = zero;
    FloatVector usable = zero;
    FloatVector total = zero;
    for (int i = 0; i < count; i++) {
      FloatVector signed = fromArray(FLOATS, odds, oddsAt[i] + lane);
      FloatVector g = broadcast(FLOATS, amounts[i]);
      FloatVector size = signed.abs();
      VectorMask<Float> has = size.compare(GT, 0);
      FloatVector inverse = broadcast(FLOATS, 1f).div(size.add(1));
      FloatVector scored = signed.mul(inverse).mul(g);
      FloatVector missed = scored.abs();
      FloatVector weighted = missed.mul(inverse);
      weighted.intoArray(factors, i * WIDEST + lane);
      amount = amount.add(g, has);
      caseAmount = caseAmount.add(g, signed.compare(GT, 0));
      score = score.add(scored);
      scoreSize = scoreSize.add(missed);
      squares = weighted.fma(g, squares);
      usable = usable.add(1, has);
      total = total.add(weighted);
    }
    amount.intoArray(strips, SlotSums.AMOUNT * lanes + lane);
    caseAmount.intoArray(strips, SlotSums.CASE_AMOUNT * lanes + lane);
    score.intoArray(strips, SlotSums.SCORE * lanes + lane);
    scoreSize.intoArray(strips, SlotSums.SCORE_SIZE * lanes + lane);
    squares.intoArray(strips, SlotSums.SQUARES * lanes + lane);
    usable.intoArray(strips, SlotSums.COUNT * lanes + lane);
    total.intoArray(strips, SlotSums.FACTORS * lanes + lane);
  }

  /** Sets one lane of all covariates' strips. */
  private void multiplyOne(int lane, int count) {
    float[] covariates = samples.covariates;
    for (int column = 0; column < samples.slopes; column += 2 * LANES) {
      FloatVector low = FloatVector.zero(FLOATS);
      FloatVector high = low;
      for (int i = 0; i < count; i++) {
        FloatVector factor = broadcast(FLOATS, factors[i * WIDEST + lane]);
        low = fromArray(FLOATS, covariates, covariatesAt[i] + column).fma(factor, low);
        high = fromArray(FLOATS, covariates, covariatesAt[i] + column + LANES).fma(factor, high);
      }
      low.intoArray(ofOneLane, 0);
      high.intoArray(ofOneLane, LANES);
      for (int j = 0; j < Math.min(2 * LANES, samples.slopes - column); j++) {
        strips[(SlotSums.KINDS + column + j) * lanes + lane] = ofOneLane[j];
      }
    }
  }

  /** Sets two vectors of the strips of five covariates. */
  private void multiply(int lane, int column, int count) {
    FloatVector low0 = FloatVector.zero(FLOATS);
    FloatVector high0 = low0;
    FloatVector low1 = low0;
    FloatVector high1 = low0;
    FloatVector low2 = low0;
    FloatVector high2 = low0;
    FloatVector low3 = low0;
    FloatVector high3 = low0;
    FloatVector low4 = low0;
    FloatVector high4 = low0;
    float[] covariates = samples.covariates;
    for (int i = 0; i < count; i++) {
      FloatVector low = fromArray(FLOATS, factors, i * WIDEST + lane);
      FloatVector high = fromArray(FLOATS, factors, i * WIDEST + lane + LANES);
      int at = covariatesAt[i] + column;
      FloatVector x = broadcast(FLOATS, covariates[at]);
      low0 = low.fma(x, low0);
      high0 = high.fma(x, high0);
      x = broadcast(FLOATS, covariates[at + 4]);
      low4 = low.fma(x, low4);
      high4 = high.fma(x, high4);
      x = broadcast(FLOATS, covariates[at + 1]);
      low1 = low.fma(x, low1);
      high1 = high.fma(x, high1);
      x = broadcast(FLOATS, covariates[at + 2]);
      low2 = low.fma(x, low2);
      high2 = high.fma(x, high2);
      x = broadcast(FLOATS, covariates[at + 3]);
      low3 = low.fma(x, low3);
      high3 = high.fma(x, high3);
    }
    int to = (SlotSums.KINDS + column) * WIDEST + lane;
    low0.intoArray(strips, to);
    high0.intoArray(strips, to + LANES);
    low1.intoArray(strips, to + WIDEST);
    high1.intoArray(strips, to + WIDEST + LANES);
    low2.intoArray(strips, to + 2 * WIDEST);
    high2.intoArray(strips, to + 2 * WIDEST + LANES);
    low3.intoArray(strips, to + 3 * WIDEST);
    high3.intoArray(strips, to + 3 * WIDEST + LANES);
    low4.intoArray(strips, to + 4 * WIDEST);
    high4.intoArray(strips, to + 4 * WIDEST + LANES);
  }
}
