package roost.scan.casecontrol;

import java.util.BitSet;
import java.util.function.ToDoubleFunction;
import roost.scan.stats.Called;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Tier;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.Shortcuts;
import roost.scan.stats.Vectors;
import roost.scan.sums.CarrierLister;

/**
 * Tests a row on ever larger draws, and at last on everyone if they are few, until its error
 * figures fit the accuracy of docs/statistics.md. A try gives its excess: the largest figure over
 * its tolerance. NaN fits nothing.
 */
final class QuickTest {
  private static final double FAILED = Double.NaN;

  /**
   * Over the cases, this guesses what a row that lacks many samples will need. It only saves tries.
   */
  private static final double LIKELY_MEMBERS = 30_000;

  /** Up to so many uncalled samples a level are taken out at once, since a draw would miss them. */
  private static final int UNCALLED_PER_LEVEL = 64;

  /** Figures are not worth computing while a step moves log odds further. */
  private static final double NEAR = 0.1;

  /**
   * The methods for P differ among themselves, so a shortcut may use only so much of its tolerance.
   */
  private static final double P_SHARE = 0.5;

  /** A try whose excess is under this is a good start for the next. */
  private static final double CLOSE = 20;

  private static final double MODEST_Z = 4;

  /** An exact fit passes over all slots. It is the quicker unless a row has only one in so many. */
  private static final int FEW = 4;

  /** Stands for the V of carriers who could have had no other outcome. */
  private static final double NO_INFORMATION = 1e-16;

  private final Samples samples;
  private final RowSums sums;
  private final double maxLog10P;
  private final Runnable progress;
  private final RowDraw draw;
  private final CalledColumns called;
  private final RowFit fit;
  private final Estimate estimate;
  private final CarrierLister lister = new CarrierLister();

  /** Where the last try's fit ended, if it did. */
  private final double[] reached;

  private boolean warm;
  private boolean seeksCarriers;
  private boolean seemsHit;
  private Tier tier = Tier.DRAWN;
  private int slopes;
  private double score;
  private double variance;
  private double log10P;
  private double log10PError;

  QuickTest(Samples samples, CallBits bits, RowSums sums, double maxLog10P, Runnable progress) {
    this.samples = samples;
    this.sums = sums;
    this.maxLog10P = maxLog10P;
    this.progress = progress;
    draw = new RowDraw(samples, bits, sums);
    called = new CalledColumns(samples, sums, bits);
    fit = new RowFit(samples, sums, draw, called);
    estimate = new Estimate(samples, sums, draw, fit);
    reached = samples.newVector();
  }

  /** Returns false if the row needs the full fits. */
  boolean test(Row row, Result result) {
    tier = Tier.DRAWN;
    warm = false;
    seeksCarriers = false;
    seemsHit = false;
    draw.clear();
    if (!climb(row, this::tryScore)) {
      return false;
    }
    result.setScore(score, variance, slopes + sums.calledLevels);
    if (!Reporting.isNormal(result.statistic())) {
      if (!Shortcuts.mayGive(log10P - log10PError)) {
        return false;
      }
      result.setLog10P(log10P);
      if (Reporting.needsEffect(log10P, maxLog10P)) {
        seeksCarriers = true;
        nudge();
        guessEffect();
        double nullWeight = fit.weight;
        if (row.model().overall().hasFarCertain
            || !climb(row, this::tryEffect)
            || mayBeFlat(nullWeight)) {
          return false;
        }
        result.setEffect(reached[samples.slopes], 1 / Math.sqrt(estimate.variance), score);
      }
    }
    result.setTier(tier);
    return true;
  }

  /**
   * A try that fails first seeks more carriers, and then takes larger draws. Once those cost as
   * much as taking the uncalled samples out one by one, it does that and starts small again.
   */
  private boolean climb(Row row, ToDoubleFunction<Row> attempt) {
    BitSet sound = row.model().soundDraws();
    int first = sound.nextSetBit(firstSize(row));
    for (int size = first, steps = 1; ; ) {
      boolean hasDraw = size >= 0 && isWorthDrawing(row, size);
      if (sums.holdsUncalled && (!hasDraw || isWorthRemoving(row, size, steps))) {
        sums.removeUncalled(row);
        size = first;
        continue;
      }
      if (!hasDraw) {
        break;
      }
      draw.take(row, size, seeksCarriers);
      fit.steps = 0;
      double excess = called.set(row, draw) ? attempt.applyAsDouble(row) : FAILED;
      if (excess <= 1) {
        return hasRank(row);
      }
      if (seemsHit) {
        return false;
      }
      steps = Math.max(steps, fit.steps);
      if (seeksCarriers || !draw.canSeekCarriers(row, size)) {
        int doublings = doublings(excess, size);
        size = sound.nextSetBit(Math.max(size + 1, Math.min(size + doublings, sound.length() - 1)));
      }
      seeksCarriers = true;
    }
    tier = Tier.EVERYONE;
    return sums.count <= samples.slots / FEW
        && samples.raw.withRoom(draw.bytesOfEveryone(), progress, () -> tryEveryone(row, attempt))
        && hasRank(row);
  }

  /** Figures fall about as the size to the power of 2/3. A try that gave none costs little. */
  private static int doublings(double excess, int size) {
    return excess > 1
        ? Math.min(4, Math.getExponent(2.5 * excess * Math.sqrt(excess)))
        : size < 4 ? 2 : 1;
  }

  private int firstSize(Row row) {
    double share = (double) sums.count / row.model().trait().usable();
    double needed = Draws.MEMBERS_PER_COLUMN / Math.min(1, 3 * share);
    double likely = LIKELY_MEMBERS * (1 - share) / Math.min(sums.cases, sums.count - sums.cases);
    return Draws.having(Math.min(samples.slots, Math.max(needed, likely) * reached.length));
  }

  /** A draw is from all of a disease's samples, and few of them may be the row's. */
  private boolean isWorthDrawing(Row row, int size) {
    return 2 * (Draws.SMALLEST << size) < sums.count + row.genotype().missing.size();
  }

  /** An uncalled sample costs about as much as one step does for a member. */
  private boolean isWorthRemoving(Row row, int size, int steps) {
    return row.genotype().missing.size()
        <= Math.max(steps * (Draws.SMALLEST << size), UNCALLED_PER_LEVEL * samples.levels);
  }

  private boolean tryEveryone(Row row, ToDoubleFunction<Row> attempt) {
    draw.takeEveryone(row);
    boolean fits = called.set(row, draw) && attempt.applyAsDouble(row) <= 1;
    draw.clear();
    return fits;
  }

  /** Whether all that the fit left out is redundant. */
  private boolean hasRank(Row row) {
    NullModel model = row.model();
    slopes = called.slopes + called.witnessedSlopes;
    if (called.slopes != model.ranks().varyingSlopes() && called.witnessedSlopes != 0) {
      return false;
    }
    return slopes == model.ranks().slopes()
        || model
            .redundancies()
            .confirm(
                row.genotype().calledSlots(),
                slopes,
                () -> called.outsiders(row),
                set ->
                    samples.raw.slopesAmong(
                        new FetchedModel(model, row.lane().odds).usable(set), progress));
  }

  private double tryScore(Row row) {
    if (draw.listsAllCarriers() && !draw.listsInformation()) {
      return tryWithoutInformation(row);
    }
    if (!(warm ? fit.startFrom(row, reached, false) : fit.start(row))) {
      warm = false;
      return FAILED;
    }
    for (int polished = 0; ; ) {
      if (fit.stepMove <= NEAR) {
        if (!estimate.set(row)) {
          return FAILED;
        }
        score = fit.score;
        variance = estimate.variance;
        double excess = excessOfScore(estimate.scoreError, estimate.varianceError);
        seemsHit = Shortcuts.seemsHit(score, variance);
        if (seemsHit) {
          return FAILED;
        }
        if (row.model().hasOneChance()) {
          Trend exact = Trend.of(sums, lister.of(row.genotype().calls.carriers()), row.lane());
          score = exact.score();
          variance = exact.variance();
        }
        double lasting =
            excessOfScore(
                estimate.scoreError - estimate.unfinishedScore,
                estimate.varianceError - estimate.unfinishedVariance);
        rememberIfClose(lasting);
        if (!(lasting <= 1)) {
          return lasting;
        }
        boolean unfinished = !(excess < 1.2 * lasting);
        if (excess <= 1) {
          excess = isPolymorphic(row) ? excessOfP(row) : FAILED;
        }
        if (excess <= 1 || !unfinished || ++polished > 3) {
          return excess;
        }
        if (estimate.inexactWeights > estimate.varianceError / 4) {
          fit.weighExactly();
        }
      }
      if (!fit.takeStep(row)) {
        warm = false;
        return FAILED;
      }
    }
  }

  /** No carrier could have had another outcome. The fit only shows that others could. */
  private double tryWithoutInformation(Row row) {
    score = 0;
    variance = NO_INFORMATION;
    called.free[samples.slopes] = false;
    boolean sound = sums.levelsHaveOthers && sums.copies() >= 1 && fit.start(row);
    while (sound && fit.stepMove > NEAR) {
      sound = fit.takeStep(row);
    }
    return sound && fit.isCovered(row) ? 0 : FAILED;
  }

  private void rememberIfClose(double excess) {
    if (excess < CLOSE) {
      System.arraycopy(fit.coefficients, 0, reached, 0, reached.length);
      warm = true;
    }
  }

  private double excessOfScore(double scoreError, double varianceError) {
    return Score.excess(score, variance, scoreError, varianceError);
  }

  /** Whether the covariates surely leave enough of the genotype, without weights. */
  private boolean isPolymorphic(Row row) {
    double altCopies =
        row.genotype().calls.countsRef() ? 2.0 * sums.count - sums.copies() : sums.copies();
    double least = 4 * Called.MONOMORPHIC * altCopies;
    // No weight is over a quarter, so no leverage without weights is over a quarter of a spread.
    return 4 * variance > least
        || (draw.listsAllCarriers()
            && draw.sumOverListed((terms, i) -> terms.genotype[i] * terms.genotype[i])
                    * (1 - fit.spreadOfListed() / 2)
                > least);
  }

  private double excessOfP(Row row) {
    if (Reporting.isNormal(score / Math.sqrt(variance))) {
      return 0;
    }
    Saddlepoint.Tails tails = new QuickTails(sums, draw, estimate, row.genotype()).of(score);
    log10P = tails.log10P();
    log10PError = tails.error();
    return tails.error() / Shortcuts.accuracyOf(log10P) / P_SHARE;
  }

  /**
   * Near separation, or with tiny dosages, Firth's likelihood has ridges that a quick fit stops on.
   */
  private boolean mayBeFlat(double nullWeight) {
    return estimate.variance < (fit.weight < 0.75 * nullWeight ? 10 : 0.01);
  }

  /** A level of two samples has a symmetry that would hold Firth's fit at a saddle. */
  private void nudge() {
    for (int i = samples.slopes + 1; i < reached.length; i++) {
      reached[i] += 0.02;
    }
  }

  /**
   * Where V is not small, Firth's fit can start most of the way there. For a strong effect, that
   * could lead to another peak than the full fits find.
   */
  private void guessEffect() {
    if (variance > 1 && score * score < MODEST_Z * MODEST_Z * variance) {
      double[] direction = samples.newVector();
      fit.solver.adjusted(samples.slopes, direction);
      double guess = Math.copySign(StrictMath.log1p(Math.abs(score) / variance), score);
      Vectors.addScaled(reached, Math.clamp(guess, -1, 1), direction);
    }
  }

  private double tryEffect(Row row) {
    double excess = new QuickFirth(samples, sums, draw, called, fit, estimate).excess(row, reached);
    rememberIfClose(excess);
    return excess;
  }
}
