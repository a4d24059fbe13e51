package roost.scan.levels;

import java.util.Arrays;
import roost.scan.stats.Exponential;

/**
 * Each sample's chance of being a case, given its level's number of cases.
 *
 * <p>Knowing that number sharpens the differences in a level: the case of a pair is the first with
 * log odds θ₁ − θ₂, which is twice θ₁ less their mean. So a level of m samples has its log odds and
 * its weights multiplied by m / (m − 1), where m is (Σw)² / Σw². That is exact for pairs, and tends
 * to the plain model as m grows.
 */
final class Chances {
  private static final int MOST_STEPS = 200;

  /** An intercept is found when it moves less, and so is a factor. */
  private static final double STILL = 1e-7;

  private static final double STILL_FACTOR = 1e-4;

  private static final double LONGEST_STEP = 4;

  final Levels levels;

  /** By sample. */
  final double[] odds;

  /** By level. */
  final double[] factors;

  final int[] cases;

  /** By level: the log odds that a sample would have whose θ is the level's centre. */
  private final double[] intercepts;

  Chances(Levels levels, boolean[] isCase) {
    this.levels = levels;
    odds = new double[levels.samples()];
    factors = new double[levels.count()];
    intercepts = new double[levels.count()];
    cases = new int[levels.count()];
    for (int i = 0; i < isCase.length; i++) {
      cases[levels.levelOf(i)] += isCase[i] ? 1 : 0;
    }
    for (int level = 0; level < levels.count(); level++) {
      int size = levels.size(level);
      factors[level] = size / (size - 1.0);
      intercepts[level] = StrictMath.log((double) cases[level] / (size - cases[level]));
    }
  }

  Chances(Chances other) {
    levels = other.levels;
    cases = other.cases;
    odds = other.odds.clone();
    factors = other.factors.clone();
    intercepts = other.intercepts.clone();
  }

  double chance(int sample) {
    return odds[sample] / (1 + odds[sample]);
  }

  /** With its level's factor. */
  double weight(int sample) {
    return factors[levels.levelOf(sample)] * chance(sample) / (1 + odds[sample]);
  }

  /** Takes each sample's log odds θ, but for any intercepts. */
  void set(double[] logOdds) {
    for (int level = 0; level < levels.count(); level++) {
      set(level, logOdds);
    }
  }

  private void set(int level, double[] logOdds) {
    int from = levels.start(level);
    int to = levels.end(level);
    double centre = Arrays.stream(logOdds, from, to).sum() / (to - from);
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;
    for (int steps = 0; steps < MOST_STEPS; steps++) {
      double expected = 0;
      double weights = 0;
      double squares = 0;
      for (int i = from; i < to; i++) {
        odds[i] = Exponential.of(intercepts[level] + factors[level] * (logOdds[i] - centre));
        double ifControl = 1 / (1 + odds[i]);
        double weight = odds[i] * ifControl * ifControl;
        expected += odds[i] * ifControl;
        weights += weight;
        squares += weight * weight;
      }
      double gap = cases[level] - expected;
      if (Math.abs(gap) > STILL * Math.max(weights, STILL)) {
        low = gap > 0 ? intercepts[level] : low;
        high = gap > 0 ? high : intercepts[level];
        double next = intercepts[level] + Math.clamp(gap / weights, -LONGEST_STEP, LONGEST_STEP);
        intercepts[level] = next > low && next < high ? next : (low + high) / 2;
        continue;
      }
      double factor = 1 / (1 - Math.min(0.5, squares / weights / weights));
      if (Math.abs(factor - factors[level]) < STILL_FACTOR) {
        return;
      }
      factors[level] = factor;
      low = Double.NEGATIVE_INFINITY;
      high = Double.POSITIVE_INFINITY;
    }
  }
}
