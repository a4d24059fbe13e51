package roost.scan.stats;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import roost.scan.sums.CarrierLister;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.Listed;
import roost.scan.sums.Panel;

/**
 * A variant's score U and its variance V, under the null model of the called samples. That model is
 * one Newton step from the subject's, and each way to V says whether one step was enough for it.
 * The limits are from journal/case-control.md. It is reused.
 */
final class Score {
  /** So few samples are cheap to go through, and too few for the approximations. */
  static final int FEW_SAMPLES = 500;

  /** The root mean square of the step in the log odds, beyond which a second step matters. */
  static final double MAX_STEP = 0.2;

  /** With this much weight among the carriers, they differ too little to be told apart. */
  private static final double POOLED_WEIGHT = 10;

  private static final int PREFETCHED = 64;

  final Terms terms = new Terms();
  final FewCarriers few = new FewCarriers();
  final Adjusted adjusted;

  private final Design design;
  private final CarrierLister lister;
  private final double[] step;
  private final double[] regression;
  private double samples;
  private double cases;
  private double weight;

  /** How much a weight grows, on average, as its log odds grow. */
  private double skew;

  private double meanSquaredStep;
  private double variance;
  private boolean weightlessCarrier;

  /** Keeps the compiler from dropping the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private double fetched;

  Score(Design design, CarrierLister lister) {
    this.lister = lister;
    this.design = design;
    adjusted = new Adjusted(design);
    step = adjusted.equations.newVector();
    regression = adjusted.equations.newVector();
  }

  /** Returns whether the subject's null model is near enough to start from. */
  boolean set(Subject subject) {
    adjusted.set(subject.samples(), subject.carriers());
    samples = subject.samples()[Layout.COUNT];
    cases = subject.samples()[Layout.OUTCOME];
    weight = adjusted.equations.weight();
    skew = 1 - 2 * Terms.pooledChance(samples, cases, weight);
    meanSquaredStep = adjusted.explainedSquares / weight;
    variance = adjusted.variance;
    weightlessCarrier = false;
    return Math.sqrt(meanSquaredStep) <= (samples > FEW_SAMPLES ? MAX_STEP : 1e-3);
  }

  double value() {
    return adjusted.score;
  }

  double variance() {
    return variance;
  }

  double z() {
    return value() / Math.sqrt(variance);
  }

  /** Whether the typical carrier has a fraction of a copy. */
  boolean isFractional() {
    return adjusted.secondMoment < (1 - 1e-9) * adjusted.firstMoment;
  }

  /** V, had no carrier two copies. It is about the cases that are expected among rare carriers. */
  double carrierWeight() {
    double typical = Math.max(1, adjusted.secondMoment / adjusted.firstMoment);
    return variance / (typical * typical);
  }

  /** What the covariates, beyond a single intercept, explain of g, as a share of what is left. */
  double confounding() {
    double spread = adjusted.secondMoment - adjusted.firstMoment * adjusted.firstMoment / weight;
    return spread / adjusted.variance - 1;
  }

  /** Whether a listed carrier is in a group that has no cases, or no controls. */
  boolean hasWeightlessCarrier() {
    return weightlessCarrier;
  }

  private boolean isWeightless(double residual) {
    return Panel.weight(residual) * samples < 1e-3 * weight;
  }

  /** Moves V by the carriers' mean step, which the sums give. Returns whether that will do. */
  boolean correctFromSums() {
    double shift = adjusted.explainedScore / adjusted.firstMoment;
    variance = adjusted.variance * Exponential.of(skew * shift);
    double z = Math.abs(z());
    double reach = Math.min(2 * Math.sqrt(carrierWeight()), 0.15 * Math.sqrt(weight));
    return Math.abs(shift) <= MAX_STEP
        && Math.abs(shift) * z <= 0.015 + 0.005 * z
        && Math.sqrt(meanSquaredStep) * z <= 0.04 + 0.02 * z
        && meanSquaredStep * reach <= 0.015;
  }

  /** Sets a term for each of 0, 1 and 2 copies, if those describe the score, and says so. */
  boolean poolByCopies() {
    double two = Math.max(0, adjusted.secondMoment - adjusted.firstMoment) / 2;
    double one = adjusted.firstMoment - 2 * two;
    if (carrierWeight() < POOLED_WEIGHT
        || confounding() > 0.1
        || isFractional()
        || Math.abs(value()) > 0.75 * variance) {
      return false;
    }
    double mean = adjusted.firstMoment / weight;
    double growth = variance / adjusted.variance;
    double scale = 1 / Math.sqrt(1 + confounding());
    double chance = (1 - skew) / 2;
    terms.clear();
    terms.addPool(scale * -mean, chance, growth * Math.max(0, weight - one - two));
    terms.addPool(scale * (1 - mean), chance, growth * one);
    terms.addPool(scale * (2 - mean), chance, growth * two);
    return true;
  }

  /**
   * Moves each carrier's μ by its own step, and sets a term for each and one for everyone else.
   * Returns whether what one step leaves out is well within the tolerance on Z.
   */
  boolean correctFromCarriers(Subject subject) {
    adjusted.equations.solve(adjusted.residual, step);
    adjusted.equations.solve(adjusted.genotype, regression);
    terms.clear();
    few.clear();
    Listed carriers = lister.of(subject.calls().carriers());
    double restWeight = weight;
    double restFirst = 0;
    double restSecond = adjusted.variance;
    double restStep = adjusted.residualSum;
    double restCases = cases;
    double scoreError = 0;
    double varianceError = 0;
    variance = 0;
    for (int i = carriers.from(); i < carriers.to(); i++) {
      if ((i - carriers.from()) % PREFETCHED == 0) {
        fetched =
            subject
                .panel()
                .prefetch(
                    carriers.slots(), i, Math.min(i + PREFETCHED, carriers.to()), subject.lane());
      }
      int slot = carriers.slots()[i];
      double residual = subject.residual(slot);
      if (residual == 0) {
        continue;
      }
      double copies = (double) carriers.units()[i] / UNITS_PER_COPY;
      double a = copies - design.predict(slot, regression);
      double move = design.predict(slot, step);
      double before = Panel.chance(residual);
      double w = Panel.weight(residual);
      // A second step would take back nothing of a slope's move, and twice this of a level's.
      double ifCase = before * Exponential.of(move - (1 - 2 * before) * move * move / 4);
      double chance = ifCase / (1 - before + ifCase);
      terms.add(a, chance, 1);
      few.add(copies, chance, residual > 0);
      weightlessCarrier |= isWeightless(residual);
      variance += chance * (1 - chance) * a * a;
      restWeight -= w;
      restFirst -= w * a;
      restSecond -= w * a * a;
      restStep -= w * move;
      restCases -= chance;
      scoreError += w * a * (1 - 2 * before) * (move * move - meanSquaredStep) / 2;
      varianceError += w * a * a * move * move / 4;
    }
    if (restWeight > 1e-9 * weight && restSecond > 0) {
      double growth = Exponential.of(skew * Math.clamp(restStep / restWeight, -1, 1));
      double mean = restFirst / restWeight;
      double chance = Terms.pooledChance(samples - terms.size, restCases, growth * restWeight);
      terms.addPool(mean, chance, growth * restWeight);
      terms.normalVariance = growth * Math.max(0, restSecond - mean * restFirst);
      variance += growth * restSecond;
      varianceError += 0.3 * Math.sqrt(meanSquaredStep) * restSecond;
    }
    double z = Math.abs(z());
    return Math.abs(scoreError) / Math.sqrt(variance) + z * varianceError / variance / 2
        <= 0.014 + 0.007 * z;
  }

  /** Sets a term for each called sample, of a subject that was fitted on them. */
  void listAll(Subject subject, int[] called, double[] copies) {
    adjusted.equations.solve(adjusted.genotype, regression);
    boolean turned = subject.carriers()[Layout.COPIES] > samples * UNITS_PER_COPY;
    terms.clear();
    few.clear();
    for (int i = 0; i < called.length; i++) {
      double residual = subject.residual(called[i]);
      terms.add(copies[i] - design.predict(called[i], regression), Panel.chance(residual), 1);
      double minor = turned ? 2 - copies[i] : copies[i];
      if (minor > 0) {
        few.add(minor, Panel.chance(residual), residual > 0);
        weightlessCarrier |= isWeightless(residual);
      }
    }
  }
}
