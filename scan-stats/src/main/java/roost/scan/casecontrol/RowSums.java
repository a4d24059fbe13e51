package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import roost.scan.exact.Odds;
import roost.scan.sums.Listed;

/** A row's counts, and the quadratic part of its likelihood around the null model. It is reused. */
final class RowSums {
  /** Over the called samples, and those uncalled ones that it {@link #holdsUncalled holds}. */
  final Information present;

  /** Σrx over the called samples. */
  final double[] gradient;

  /** Is false for each level that lacks called cases or called controls, and so says nothing. */
  final boolean[] informative;

  int count;

  /** The same with the uncalled samples of the variant's batches. */
  int presentCount;

  int cases;
  int calledLevels;
  int silentLevels;
  long units;
  long caseUnits;

  /** The genotype that {@link #present} gives the uncalled. Near the mean, they matter least. */
  double filler;

  /** Whether {@link #present} has samples of the variant's batches that have no call. */
  boolean holdsUncalled;

  /** Its diagonal with all of those, with which rounding goes. */
  final double[] diagonals;

  /** Whether any sample of {@link #present} is to be taken out of it. */
  boolean hasGaps;

  /** Whether each level that has calls has one that is not a carrier's. */
  boolean levelsHaveOthers;

  /** The most that rounding has done to Σgr. */
  double scoreRounding;

  private final Samples samples;
  private final int slopes;
  private final double[] lengths;
  private final int[] presentByLevel;
  private final int[] calledByLevel;

  private double slopeRounding;
  private double levelRounding;

  RowSums(Samples samples) {
    this.samples = samples;
    slopes = samples.slopes;
    present = new Information(samples);
    gradient = samples.newVector();
    lengths = samples.newVector();
    diagonals = samples.newVector();
    presentByLevel = new int[samples.levels];
    calledByLevel = new int[samples.levels];
    informative = new boolean[gradient.length];
    Arrays.fill(informative, true);
  }

  void setCounts(ListTotals totals, PanelSums.OfVariant sums, int lane) {
    count = 0;
    presentCount = 0;
    cases = 0;
    calledLevels = 0;
    silentLevels = 0;
    holdsUncalled = false;
    levelsHaveOthers = true;
    for (int level = 0; level < samples.levels; level++) {
      int called = totals.count(level) - (int) sums.uncalled.ofLevel(SlotSums.COUNT, level, lane);
      int ill = totals.cases(level) - (int) sums.uncalled.ofLevel(SlotSums.CASES, level, lane);
      boolean mixed = ill > 0 && ill < called;
      informative[slopes + 1 + level] = mixed;
      presentByLevel[level] = totals.count(level);
      calledByLevel[level] = called;
      count += called;
      presentCount += totals.count(level);
      cases += ill;
      holdsUncalled |= called < totals.count(level);
      if (called > 0) {
        calledLevels++;
        silentLevels += mixed ? 0 : 1;
        levelsHaveOthers &= sums.carriers.ofLevel(SlotSums.COUNT, level, lane) < called;
      }
    }
    hasGaps = holdsUncalled || silentLevels > 0;
    units = (long) sums.carriers.total(SlotSums.AMOUNT, lane);
    caseUnits = (long) sums.carriers.total(SlotSums.CASE_AMOUNT, lane);
  }

  /** Sets all but the counts. */
  void setProducts(ListTotals totals, PanelSums.OfVariant sums, int lane, Row row) {
    totals.copyTo(present, gradient);
    SlotSums carriers = sums.carriers;
    filler = sums.common ? (float) (copies() / count) : 0;
    double perUnit = 1.0 / UNITS_PER_COPY;
    double ofGenotype = carriers.total(SlotSums.SQUARES, lane) * perUnit * perUnit;
    for (int j = 0; j < slopes; j++) {
      double filled = sums.common ? filler * sums.uncalledWeights.product(j, lane) : 0;
      setGenotypeProduct(j, carriers.product(j, lane) * perUnit + filled);
    }
    for (int level = 0, i = slopes + 1; level < samples.levels; level++, i++) {
      double filled =
          sums.common ? filler * sums.uncalledWeights.ofLevel(SlotSums.FACTORS, level, lane) : 0;
      setGenotypeProduct(i, carriers.ofLevel(SlotSums.FACTORS, level, lane) * perUnit + filled);
      ofGenotype += filler * filled;
    }
    setGenotypeProduct(slopes, ofGenotype);
    diagonals[slopes] = ofGenotype;
    setGradient(totals, sums, lane, row);
  }

  /** Sets the gradient and the bounds on rounding, for vectors without a genotype. */
  void setGradient(ListTotals totals, PanelSums.OfVariant sums, int lane, Row row) {
    totals.copyTo(gradient, diagonals);
    sums.uncalled.addProducts(-1, lane, gradient);
    SlotSums carriers = sums.carriers;
    double perUnit = 1.0 / UNITS_PER_COPY;
    gradient[slopes] = carriers.total(SlotSums.SCORE, lane) * perUnit;
    double byGrid = row.totalsError() / SlotSums.ROUNDING;
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = Math.sqrt(diagonals[i] + (i == slopes ? 0 : byGrid));
    }
    scoreRounding =
        SlotSums.ROUNDING
            * perUnit
            * misses((double) units, (double) caseUnits, carriers.total(SlotSums.SCORE, lane));
    // Σ|rx| ≤ √(Σ|r| Σx²), and no covariate's squares add up to more than the slots.
    double uncalled =
        misses(
            presentCount - count,
            sums.uncalled.total(SlotSums.CASES, lane),
            sums.uncalled.total(SlotSums.FACTORS, lane));
    double ofLists =
        0x1p-23 * Math.sqrt(row.model().overall().misses * samples.slots) + row.totalsError();
    slopeRounding = SlotSums.ROUNDING * Math.sqrt(uncalled * samples.slots) + ofLists;
    levelRounding = SlotSums.ROUNDING * uncalled + ofLists;
  }

  /** Bounds Σ|gr|, from Σg, the cases' Σg and Σgr. */
  private static double misses(double all, double ofCases, double score) {
    return Math.max(Math.abs(score), Math.min(2 * ofCases - score, 2 * (all - ofCases) + score));
  }

  /** Takes the uncalled samples out one by one, so that no draw need stand for them. */
  void removeUncalled(Row row) {
    Listed missing = row.genotype().missing;
    float[] odds = new float[missing.size()];
    // In so short a loop, many are fetched at once.
    for (int i = 0; i < odds.length; i++) {
      odds[i] = row.lane().odds[missing.slots()[missing.from() + i]];
    }
    SampleSquares squares = new SampleSquares(samples);
    squares.start(present);
    for (int i = 0; i < odds.length; i++) {
      squares.add(missing.slots()[missing.from() + i], -Odds.weight(odds[i]), filler);
    }
    squares.finish();
    for (int level = 0, i = slopes + 1; level < samples.levels; level++, i++) {
      if (calledByLevel[level] == 0) {
        Arrays.fill(present.values, i * present.stride, (i + 1) * present.stride, 0);
      }
    }
    holdsUncalled = false;
    hasGaps = silentLevels > 0;
  }

  private void setGenotypeProduct(int row, double value) {
    present.values[row * present.stride + slopes] = value;
  }

  /** Whether some information gives no level far more weight than its share of calls would. */
  boolean fitsCounts(Information estimated) {
    for (int level = 0, i = slopes + 1; level < samples.levels; level++, i++) {
      if (informative[i]
          && estimated.diagonal(i) * presentByLevel[level]
              > 1.5 * diagonals[i] * calledByLevel[level]) {
        return false;
      }
    }
    return true;
  }

  /** Of a level's slots, the share that is usable and called. */
  double calledShare(int level) {
    return (double) calledByLevel[level] / samples.levelSizes[level];
  }

  /** Σg. */
  double copies() {
    return (double) units / UNITS_PER_COPY;
  }

  /** √Σw(v·x)², as it would be if no column of x cancelled another. */
  double grossLength(double[] v) {
    double columns = 0;
    double levels = 0;
    for (int j = 0; j <= slopes; j++) {
      columns += Math.abs(v[j]) * lengths[j];
    }
    for (int i = slopes + 1; i < v.length; i++) {
      levels += v[i] * v[i] * lengths[i] * lengths[i];
    }
    return columns + Math.sqrt(levels);
  }

  /** The most that rounding has done to the gradient's product with a vector. */
  double gradientRounding(double[] v) {
    double ofSlopes = 0;
    double ofLevels = 0;
    for (int j = 0; j < slopes; j++) {
      ofSlopes += Math.abs(v[j]);
    }
    for (int i = slopes + 1; i < v.length; i++) {
      ofLevels = Math.max(ofLevels, Math.abs(v[i]));
    }
    return slopeRounding * ofSlopes
        + scoreRounding * Math.abs(v[slopes])
        + levelRounding * ofLevels;
  }
}
