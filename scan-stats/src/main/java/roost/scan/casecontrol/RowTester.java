package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.List;
import roost.scan.carriers.CarrierTails.Verdict;
import roost.scan.exact.Answer;
import roost.scan.exact.ExactRow;
import roost.scan.exact.VariantGenotypes;
import roost.scan.stats.Called;
import roost.scan.stats.FewCarriers;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Shortcuts;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;

/** Takes one row after another through the tiers, until one's error figures fit. It is reused. */
final class RowTester {
  /** Of Σwg². */
  private static final double AMPLE_SHARE = 1e-3;

  /** The second tier needs it set for the row's variant. */
  final CallBits bits;

  /** The caller takes it to each group of variants and strip. */
  final GroupSteps group;

  final LoneCarriers lone;

  private final Samples samples;
  private final double maxLog10P;
  private final VariantTails tails;
  private final QuickTest quick;

  /** The second tier's. */
  private final RowSums drawnSums;

  private final CarrierLister lister = new CarrierLister();

  RowTester(
      Samples samples,
      PanelOdds odds,
      int mostLanes,
      long panelBytes,
      double maxLog10P,
      Runnable progress) {
    this.samples = samples;
    this.maxLog10P = maxLog10P;
    bits = new CallBits(samples);
    group = new GroupSteps(samples, odds, bits, mostLanes, panelBytes);
    tails = new VariantTails(samples, group.of(0).first(0), maxLog10P);
    drawnSums = new RowSums(samples);
    quick = new QuickTest(samples, bits, drawnSums, maxLog10P, progress);
    lone = new LoneCarriers(samples);
  }

  /** Takes a lane of one of the {@link #group}'s variants. */
  Answer test(StripSteps steps, int lane, Result result) {
    RowSource source = steps.source(lane);
    Row row = source.row();
    FirstStep first = steps.first(lane);
    RowSums sums = first.sums;
    Calls calls = row.genotype().calls;
    result.setCases(sums.cases, (double) ofAlt(calls, sums.cases, sums.caseUnits) / UNITS_PER_COPY);
    if (sums.cases == 0 || sums.cases == sums.count) {
      return Answer.of(Outcome.NO_CASE_OR_CONTROL);
    }
    if (sums.count - row.model().trait().rank() < 2) {
      return exact(row, result);
    }
    if (sums.units == 0 || otherCopies(sums) == 0) {
      return Answer.of(Outcome.MONOMORPHIC);
    }
    Verdict verdict = steps.fits(lane) ? settle(row, first, result) : Verdict.DOUBTED;
    if (verdict == Verdict.HIT) {
      return hit(row, first.score, result);
    }
    return verdict == Verdict.SETTLED || fitsOnADraw(source, sums, result)
        ? Answer.of(Outcome.TESTED)
        : exact(row, result);
  }

  /** The fit must see for itself if the covariates leave too little of g for its floats. */
  private ExactRow hit(Row row, Score score, Result result) {
    ExactRow hit = exact(row, result);
    if (score.variance >= AMPLE_SHARE * score.weightedSquares) {
      hit.startFrom(withoutGenotype(score.shift), withoutGenotype(score.regression));
    }
    return hit;
  }

  private ExactRow exact(Row row, Result result) {
    VariantGenotypes genotypes = new VariantGenotypes(row.genotype().calls, samples.lists);
    return new ExactRow(row.model()::fetch, genotypes, maxLog10P, result);
  }

  private double[] withoutGenotype(double[] vector) {
    double[] rest = Arrays.copyOf(vector, vector.length - 1);
    System.arraycopy(vector, samples.slopes + 1, rest, samples.slopes, samples.levels);
    return rest;
  }

  private static long ofAlt(Calls calls, int count, long units) {
    return calls.countsRef() ? 2L * UNITS_PER_COPY * count - units : units;
  }

  private static double otherCopies(RowSums sums) {
    return 2.0 * sums.count - sums.copies();
  }

  private boolean fitsOnADraw(RowSource source, RowSums counted, Result result) {
    Row row = source.row();
    if (row.model().drawEnds().length == 0 || hasFewOthers(counted)) {
      return false;
    }
    DenseScores.Sums dense = source.dense();
    if (dense != null) {
      lone.sum(
          List.of(new LoneCarriers.Request(row, source.panel(), source.lane(), dense)), () -> {});
    }
    source.count(drawnSums);
    drawnSums.setProducts(source.totals(), source.panel(), source.lane(), row);
    bits.prepare();
    return quick.test(row, result);
  }

  /** An exact P needs the carriers of the rarer allele, and only the counted one's are listed. */
  private static boolean hasFewOthers(RowSums sums) {
    return otherCopies(sums) <= 2 * FewCarriers.MOST;
  }

  /** Takes a score that fits the accuracy. */
  private Verdict settle(Row row, FirstStep first, Result result) {
    Score score = first.score;
    RowSums sums = first.sums;
    Calls calls = row.genotype().calls;
    // No weight is over a quarter, so the covariates surely leave enough of g without weights.
    if (!(score.variance
        > Called.MONOMORPHIC * ofAlt(calls, sums.count, sums.units) / UNITS_PER_COPY)) {
      return Verdict.DOUBTED;
    }
    if (row.model().hasOneChance()) {
      Trend exact = Trend.of(sums, lister.of(calls.carriers()), row.lane());
      score.score = exact.score();
      score.variance = exact.variance();
    }
    result.setScore(score.score, score.variance, score.rank);
    result.setTier(Result.Tier.STEP);
    if (Reporting.isNormal(result.statistic())) {
      return Verdict.SETTLED;
    }
    if (Shortcuts.seemsHit(score.score, score.variance)) {
      return Verdict.HIT;
    }
    return hasFewOthers(sums)
        ? Verdict.DOUBTED
        : tails.finish(row, first, requireNonNull(row.model().leverages()), result);
  }
}
