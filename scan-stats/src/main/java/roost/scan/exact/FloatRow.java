package roost.scan.exact;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Pass.Largest;
import roost.scan.exact.Pass.Product;
import roost.scan.stats.Called;
import roost.scan.stats.Exponential;
import roost.scan.stats.FewCarriers;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.Vectors;
import roost.scan.sums.NarrowSums;
import roost.scan.support.Indexes;

/**
 * One exact row in floats, in three stages with a {@link Climb} after the first two. Whatever is
 * near a limit of the model, such as a perfect fit or a genotype that the covariates explain, is
 * left to the fits in doubles.
 */
final class FloatRow {
  /** With fewer samples for each column, Firth's likelihood often has ridges. */
  private static final int SAMPLES_PER_COLUMN = 8;

  /** With less Σw, the covariates may separate all cases from all controls. */
  static final double LEAST_WEIGHT = 1;

  /** Where the covariates leave less of Σwg², the rounding of the genotypes could show in V. */
  private static final double LEAST_SHARE = 1e-5;

  /** Up to so much |βa|, the covariates follow the effect as its square. */
  private static final double MODEST_REACH = 2;

  /** It is quicker to take one slot in so many out of a matrix than to sum it anew. */
  private static final int FEW_UNCALLED = 20;

  /** What the null fit's leverages may be expected to add to the effect's error figure. */
  private static final double SLIGHT_ERROR = 0.015;

  /** In standard errors. */
  private static final double START_PRECISION = 0.1;

  final ExactRow row;

  private final FitSamples samples;
  private final Tiles tiles;
  private final DiseaseFit disease;
  private final Result result;
  private final Runnable progress;
  private final boolean isWhole;
  private final Census census;
  private @Nullable Climb climb;
  private boolean isDone;
  private double score;

  /**
   * Whether the certain samples may keep a covariate from being redundant. Firth's fit shows it.
   */
  private boolean mayHideSlopes;

  FloatRow(ExactRow row, DiseaseFit disease, BitSet called, FitSamples samples, Runnable progress) {
    this.row = row;
    this.samples = samples;
    this.progress = progress;
    tiles = samples.tiles;
    this.disease = disease;
    result = row.result;
    Arrays.fill(samples.adjusted, 0);
    isWhole = row.genotypes.copyTo(samples.adjusted);
    samples.take(disease, called);
    census = new Census(samples);
    int least = SAMPLES_PER_COLUMN * (tiles.slopes + FewCarriers.MOST) + census.levels;
    climb = samples.hasOthers(least) ? startNullFit(called) : null;
  }

  /** Where few samples have no call, the row's matrix is the disease's less theirs. */
  private Climb startNullFit(BitSet called) {
    Climb fit = new NullClimb(samples);
    System.arraycopy(row.step, 0, fit.pass.step, 0, row.step.length);
    System.arraycopy(row.regression, 0, fit.pass.regression, 0, row.regression.length);
    int slots = tiles.design.slots();
    double[] whole = disease.matrix();
    if (whole.length == 0
        || slots - called.cardinality() > slots / FEW_UNCALLED
        || !census.silenced.isEmpty()
        || census.varyingLevels != levelsOf(whole)) {
      return fit;
    }
    BitSet uncalled = (BitSet) called.clone();
    uncalled.flip(0, slots);
    int[] gone = Indexes.of(uncalled);
    double[] weights = new double[gone.length];
    Arrays.setAll(weights, i -> -Odds.weight(disease.odds()[gone[i]]));
    double[] sums = new double[whole.length];
    new NarrowSums(tiles.design).sumWeights(gone, weights, sums);
    Vectors.addScaled(sums, 1, whole);
    fit.startWith(sums, fit.noiseOf(whole), 0);
    return fit;
  }

  private long levelsOf(double[] matrix) {
    return IntStream.range(0, tiles.levels)
        .filter(level -> matrix[tiles.design.layout().weights(level)] > 0)
        .count();
  }

  /** What must run before the next stage. */
  Optional<Climb> climb() {
    return Optional.ofNullable(climb);
  }

  boolean isDone() {
    return isDone;
  }

  /** Sets Z and P, and starts Firth's fit. */
  void afterNullFit(Tilts tilts, Sweeper sweeper) {
    Climb fit = climb;
    climb = null;
    if (fit == null || !fit.hasArrived() || !isClear(fit) || !hasRank(fit)) {
      return;
    }
    score = fit.score;
    result.setScore(score, fit.variance, census.levels + fit.equations.keptSlopes());
    double effect = 0;
    boolean needsEffect = false;
    if (!Reporting.isNormal(result.statistic())) {
      RowCumulants cumulants = new RowCumulants(fit, isWhole, tilts);
      result.setLog10P(
          exactLog10P(fit.variance)
              .orElseGet(() -> new Saddlepoint(cumulants, fit.variance).tails(score).log10P()));
      if (Double.isNaN(result.log10P())) {
        return;
      }
      needsEffect = Reporting.needsEffect(result.log10P(), row.maxLog10P);
      if (needsEffect) {
        double start = StrictMath.log1p(cumulants.stride() * Math.abs(score) / fit.variance);
        effect =
            cumulants.series.effect(
                score, 1, Math.copySign(start / cumulants.stride(), score), START_PRECISION);
      }
    }
    isDone = !needsEffect && !mayHideSlopes;
    if (!isDone && !Double.isNaN(effect)) {
      startFirth(fit, effect, sweeper);
    }
  }

  private boolean isClear(Climb fit) {
    // No weight is over a quarter, and no call has more than two copies of ALT.
    return fit.weight >= LEAST_WEIGHT
        && fit.variance >= LEAST_SHARE * fit.firstSquares
        && fit.variance > Called.MONOMORPHIC * disease.trait().usable();
  }

  /** Whether all that the fit left out is redundant among those whose outcome is not certain. */
  private boolean hasRank(Climb fit) {
    int kept = fit.equations.keptSlopes();
    if (kept == Math.min(disease.varyingSlopes(), census.mostVaryingSlopes)) {
      mayHideSlopes = kept < mostSlopes();
      return true;
    }
    return tiles.raw.spannedBy(fit.equations, disease, row.genotypes.lists(), progress);
  }

  private int mostSlopes() {
    return Math.min(disease.slopes(), census.mostSlopes);
  }

  /** Empty for dosages, or many carriers. */
  private OptionalDouble exactLog10P(double variance) {
    FewCarriers few = new FewCarriers();
    float[] marks = samples.marks;
    for (int slot = 0; slot < marks.length; slot++) {
      if (Math.abs(marks[slot]) > 1
          && !few.add(
              samples.copies(slot), marks[slot] > 0, Exponential.of(samples.logOdds[slot]))) {
        return OptionalDouble.empty();
      }
    }
    return few.giveP(variance) ? OptionalDouble.of(few.log10P(0)) : OptionalDouble.empty();
  }

  private void startFirth(Climb fit, double effect, Sweeper sweeper) {
    Climb firth = new EffectClimb(samples);
    double[] step = firth.pass.step;
    firth.pass.effectStep = effect;
    double[] skew = fit.pass.get(Product.SKEW).clone();
    double pull = Arrays.stream(skew, tiles.slopes, skew.length).sum() / fit.variance;
    double reach = Math.abs(effect) * fit.pass.get(Largest.ADJUSTED);
    if (reach <= MODEST_REACH) {
      Arrays.setAll(skew, i -> -effect * effect * skew[i]);
      fit.equations.whiten(skew);
      fit.equations.solve(skew, step);
    }
    if (disease.hasCertain()) {
      Optional<double[]> soft = disease.softFit().coefficients(disease, tiles, sweeper);
      if (soft.isEmpty()) {
        return;
      }
      samples.restart(disease.offsets());
      Vectors.addScaled(step, 1, soft.get());
      Vectors.addScaled(step, 1, fit.coefficients);
    } else if (!census.silenced.isEmpty()) {
      samples.takeLogOdds(disease);
      Vectors.addScaled(step, 1, fit.coefficients);
    } else {
      double spread = fit.equations.rank() / fit.weight;
      for (int i = tiles.slopes; i < step.length; i++) {
        step[i] += pull * spread;
      }
      if (StrictMath.expm1(fit.staleness + reach) * spread * Math.sqrt(fit.weight) / 2
          <= SLIGHT_ERROR) {
        firth.startWith(fit.matrix, fit.noiseOf(fit.matrix), fit.staleness);
        firth.useLeverages();
      } else {
        firth.pass.evenSpread = spread;
        firth.pass.roughSpreads = disease.roughSpreads().orElse(null);
      }
    }
    climb = firth;
  }

  /** Sets the effect. */
  void afterFirth() {
    Climb firth = climb;
    climb = null;
    if (firth == null || !firth.hasArrived()) {
      return;
    }
    if (mayHideSlopes) {
      result.setRank(census.levels + mostSlopes());
    }
    if (!Reporting.isNormal(result.statistic())
        && Reporting.needsEffect(result.log10P(), row.maxLog10P)) {
      result.setEffect(firth.effect, 1 / Math.sqrt(firth.variance), score);
    }
    isDone = firth.equations.rank() == result.rank();
  }
}
