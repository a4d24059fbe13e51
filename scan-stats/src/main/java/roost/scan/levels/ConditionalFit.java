package roost.scan.levels;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import roost.scan.levels.LevelFit.Genotype;
import roost.scan.levels.LevelFit.Score;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;

/** A disease's null model given each level's number of cases, and its tests. Not thread-safe. */
public final class ConditionalFit {
  private static final int MOST_STEPS = 100;

  /** A step's squared length in standard errors. Scores allow for the step that is left. */
  private static final double STILL = 1e-3;

  private static final int MOST_HALVINGS = 20;

  /** No log odds move further in a step, beside what they have beyond {@link #REMOTE}. */
  private static final double LONGEST_MOVE = 3;

  private static final double REMOTE = 10;

  /** A share of V that doesn't matter. */
  private static final double SLIGHT = 0.005;

  /** In the score's standard deviations. */
  private static final double BY_FAR = 3;

  private final boolean[] isCase;

  /** By sample, but for the intercepts. */
  private final double[] logOdds;

  private final Chances chances;
  private final LevelFit fit;
  private final double overfit;
  private final Runnable progress;

  /**
   * @param more further covariates by slot, whose size is about 1
   * @param start by slot: log odds that hold any offsets, and otherwise only what the covariates
   *     and levels can predict
   */
  public ConditionalFit(
      Design design,
      List<float[]> more,
      Levels all,
      IntPredicate isCaseOfSlot,
      IntToDoubleFunction start,
      Runnable progress) {
    this.progress = progress;
    Levels levels = all.withBothOutcomes(isCaseOfSlot);
    isCase = new boolean[levels.samples()];
    for (int i = 0; i < isCase.length; i++) {
      isCase[i] = isCaseOfSlot.test(levels.slots[i]);
    }
    logOdds = Arrays.stream(levels.slots).mapToDouble(start).toArray();
    chances = new Chances(levels, isCase);
    chances.set(logOdds);
    Within within = new Within(design, more, levels);
    double[] weights = new double[isCase.length];
    double[] residuals = new double[isCase.length];
    double[] left;
    for (int steps = 0; ; steps++) {
      progress.run();
      Arrays.setAll(weights, chances::weight);
      Arrays.setAll(residuals, i -> residual(chances, i));
      within.weigh(weights);
      left = within.whitenedSum(residuals);
      double gain = Vectors.dot(left, left);
      if (gain < STILL || steps == MOST_STEPS) {
        break;
      }
      climb(within.fitted(left), gain);
    }
    fit = new LevelFit(design, levels, within, weights, residuals, left);
    overfit = overfitOf(within, weights);
  }

  /** Each covariate takes from V as an intercept does, which shows if the levels leave little. */
  private double overfitOf(Within within, double[] weights) {
    Levels levels = chances.levels;
    double all = 0;
    double squares = 0;
    for (int i = 0; i < weights.length; i++) {
      all += weights[i] * (1 - weights[i] / within.weightOf(levels.levelOf(i)));
      squares += weights[i] * weights[i];
    }
    if (!(within.slopes() * squares > SLIGHT * all * all)) {
      return 1;
    }
    double taken = 0;
    for (int i = 0; i < weights.length; i++) {
      taken += weights[i] * weights[i] * within.spreadOf(i);
    }
    return 1 / Math.max(SLIGHT, 1 - taken / all);
  }

  /** That of a score. */
  public double varianceOf(Score score) {
    return overfit * score.variance();
  }

  private double residual(Chances own, int sample) {
    return (isCase[sample] ? 1 : -own.odds[sample]) / (1 + own.odds[sample]);
  }

  /** The likelihood's slope in a direction. */
  private double slope(Chances own, double[] direction) {
    double sum = 0;
    for (int i = 0; i < direction.length; i++) {
      sum += direction[i] * residual(own, i);
    }
    return sum;
  }

  /** Takes as much of a step as doesn't go far past the top. */
  private void climb(double[] step, double gain) {
    double share = 1;
    for (int i = 0; i < step.length; i++) {
      if (share * Math.abs(step[i]) > LONGEST_MOVE) {
        double remoteness = Math.max(0, Math.abs(StrictMath.log(chances.odds[i])) - REMOTE);
        share = Math.min(share, (LONGEST_MOVE + remoteness) / Math.abs(step[i]));
      }
    }
    move(share, step);
    for (int i = 0; i < MOST_HALVINGS && slope(chances, step) < -gain / 2; i++) {
      share /= 2;
      move(-share, step);
    }
  }

  private void move(double share, double[] step) {
    Vectors.addScaled(logOdds, share, step);
    chances.set(logOdds);
  }

  /** It has only the levels with cases and controls. */
  public LevelFit fit() {
    return fit;
  }

  /** A start for a fit on fewer samples. */
  public double logOddsOf(int slot) {
    return logOdds[fit.sampleOf(slot)];
  }

  /** 0 for a slot whose level has one outcome. */
  public double chanceOf(int slot) {
    return fit.sampleOf(slot) < 0 ? 0 : chances.chance(fit.sampleOf(slot));
  }

  /**
   * Tests a column that varies.
   *
   * @param maxLog10P above it the row gets no effect
   */
  public void test(Genotype genotype, Score score, double maxLog10P, Result result) {
    result.setScore(score.score(), varianceOf(score), fit.rank());
    if (Reporting.isNormal(result.statistic())) {
      return;
    }
    progress.run();
    double[] copies = fit.copiesOf(genotype);
    double[] adjusted = fit.adjusted(copies, score);
    GivenCases cumulants = new GivenCases(chances, logOdds, copies, withinReach(adjusted, score));
    double distance = cumulants.scoreOf(isCase);
    result.setScore(score.score(), score.variance(), fit.rank());
    result.setLog10P(distance * score.score() > 0 ? log10Tails(cumulants, distance) : 0);
    if (Reporting.needsEffect(result.log10P(), maxLog10P)) {
      setEffect(adjusted, score, result);
    }
    result.allowForVariance(overfit);
  }

  /**
   * A term that alone passes the score by far adds no more to a tail by being larger still, but it
   * would ruin the saddlepoint's formula. Where an outcome is all but certain, the covariates' fit
   * to g is not held in check, and g̃ can be in the millions. See journal/small-levels.md.
   */
  private static double[] withinReach(double[] adjusted, Score score) {
    double reach = Math.abs(score.score()) + BY_FAR * Math.sqrt(score.variance());
    return Arrays.stream(adjusted).map(value -> Math.clamp(value, -reach, reach)).toArray();
  }

  private static double log10Tails(GivenCases cumulants, double distance) {
    return new Saddlepoint(cumulants, cumulants.variance()).tails(distance).log10P();
  }

  /** Firth's, with the covariates moving as they do at first. Their next step would be small. */
  private void setEffect(double[] adjusted, Score score, Result result) {
    Chances moved = new Chances(chances);
    double[] own = new double[logOdds.length];
    double beta = 0;
    double variance = score.variance();
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;
    for (int steps = 0; steps < MOST_STEPS; steps++) {
      progress.run();
      Moments moments = momentsOf(moved, adjusted);
      variance = moments.second();
      double slope = slope(moved, adjusted) + moments.third() / (2 * variance);
      if (slope * slope < STILL * STILL * variance || high - low < STILL * STILL) {
        break;
      }
      low = slope > 0 ? beta : low;
      high = slope > 0 ? high : beta;
      double next = beta + Math.clamp(slope / variance, -1, 1);
      beta = next > low && next < high ? next : (low + high) / 2;
      System.arraycopy(logOdds, 0, own, 0, own.length);
      Vectors.addScaled(own, beta, adjusted);
      moved.set(own);
    }
    result.setEffect(beta, 1 / Math.sqrt(variance), score.score());
  }

  /** The information on an effect, and its slope. */
  private record Moments(double second, double third) {}

  private static Moments momentsOf(Chances own, double[] values) {
    Levels levels = own.levels;
    double second = 0;
    double third = 0;
    for (int level = 0; level < levels.count(); level++) {
      double weights = 0;
      double sum = 0;
      for (int i = levels.start(level); i < levels.end(level); i++) {
        weights += own.weight(i);
        sum += own.weight(i) * values[i];
      }
      for (int i = levels.start(level); i < levels.end(level); i++) {
        double centred = values[i] - sum / weights;
        double square = own.weight(i) * centred * centred;
        second += square;
        third += own.factors[level] * square * centred * (1 - 2 * own.chance(i));
      }
    }
    return new Moments(second, third);
  }
}
