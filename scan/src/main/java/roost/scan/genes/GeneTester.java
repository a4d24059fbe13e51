package roost.scan.genes;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Tiles;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Result.Outcome;

/**
 * Tests one gene against one phenotype after another, with the cheapest fit that is accurate. Not
 * thread-safe.
 */
final class GeneTester {
  /**
   * A gene's rows for one phenotype.
   *
   * @param hasOwnStrata whether it was adjusted for more than all sets are
   */
  record Tested(
      SetFit fit, boolean hasRedundantCovariates, boolean hasOwnStrata, List<RowResult> rows) {
    private boolean isRemarkable() {
      return rows.stream().anyMatch(RowResult::isRemarkable);
    }

    private Tested noBolderThan(Tested other) {
      return new Tested(
          fit,
          hasRedundantCovariates,
          hasOwnStrata,
          IntStream.range(0, rows.size())
              .mapToObj(row -> rows.get(row).noBolderThan(other.rows.get(row)))
              .toList());
    }
  }

  /** A frame's tester, and the present gene as it has taken it. */
  private final class Bench {
    final Frame frame;
    final SetTester tester;
    @Nullable Gene gene;

    /** The covariates that aren't redundant among the gene's samples, or −1 until it is needed. */
    int slopes;

    Bench(Frame frame) {
      this.frame = frame;
      tester = new SetTester(study, frame.covariates, frame::tiles, frame::mostPredicted, progress);
    }

    Gene take(Gene ofStudy) {
      if (gene == null) {
        gene = ofStudy.in(frame);
        tester.take(gene);
        slopes = -1;
      }
      return gene;
    }

    int slopesOf(Gene own) {
      if (slopes < 0) {
        int[] covered =
            IntStream.range(0, study.lists().slots())
                .filter(s -> !own.uncovered().get(s))
                .toArray();
        slopes = frame.covariates.slopesAmong(covered, progress);
      }
      return slopes;
    }
  }

  private final GeneStudy study;
  private final Runnable progress;
  private final Pieces pieces;

  /** Those of the study's frames, and of the last one that a set needed for itself. */
  private final Map<Frame, Bench> benches = new HashMap<>();

  GeneTester(GeneStudy study, Runnable progress) {
    this.study = study;
    this.progress = progress;
    pieces = new Pieces(study, progress);
  }

  void endGene() {
    benches.values().forEach(bench -> bench.gene = null);
  }

  void endPanel() {
    pieces.endPanel();
  }

  private Bench benchOf(Frame frame) {
    if (!study.isUsual(frame)) {
      benches.keySet().removeIf(other -> !other.equals(frame) && !study.isUsual(other));
    }
    return benches.computeIfAbsent(frame, Bench::new);
  }

  /**
   * A remarkable row must also pass each other reading that the set's lacking calls allow.
   *
   * @param sloped gives the model with {@link BatchSlopes}, if the phenotype has one
   */
  Tested test(Gene gene, Model usual, Supplier<@Nullable Model> sloped) {
    Tested tested = testOneWay(gene, usual);
    Model other = tested.isRemarkable() && !gene.kits().sameSites() ? sloped.get() : null;
    if (other != null) {
      tested = tested.noBolderThan(testOneWay(gene, other));
    }
    if (gene.asComplete() != null && tested.isRemarkable()) {
      endGene();
      tested = tested.noBolderThan(testOneWay(gene.asComplete(), usual));
      endGene();
    }
    return tested;
  }

  private Tested testOneWay(Gene gene, Model usual) {
    Bench bench = benchOf(usual.fit().frame);
    Subject subject = usual.on(bench.take(gene));
    Model model = pieces.modelOf(gene, subject);
    if (model == null) {
      var _ = bench.tester.scoresOf(subject);
      return new Tested(
          subject.fit(), false, false, bench.tester.untested(subject, Outcome.UNEVEN_CALLS));
    }
    if (model.fit().equals(usual.fit())) {
      return test(bench, subject, false);
    }
    Bench own = benchOf(model.fit().frame);
    return test(own, model.on(own.take(gene)), true);
  }

  private Tested test(Bench bench, Subject first, boolean hasOwnStrata) {
    Subject subject = first;
    Gene gene = subject.gene();
    NullFit model = subject.model();
    float[] values = subject.values();
    List<Score> scores = bench.tester.scoresOf(subject);
    if (!hasLostDigits(bench, subject) && !SetTester.areAccurate(subject, scores)) {
      subject = new Subject(gene, model, values, model.exactlyOn(gene, values));
      scores = bench.tester.scoresOf(subject);
    }
    if (!hasLostDigits(bench, subject)) {
      SetTester.Rows rows = bench.tester.rowsOf(subject, scores);
      return new Tested(
          subject.fit(),
          model.hasRedundantCovariates(gene, subject.fit()),
          hasOwnStrata || rows.hasOwnFit(),
          rows.results());
    }
    int[] slots = model.slotsOf(gene);
    float[] own = model.valuesOn(gene, values);
    double[] weights = Regressions.weightsOf(model.linear, NullFit.picked(slots, own));
    return model.frame.covariates.among(
        slots,
        weights,
        progress,
        made -> testWith(made, gene, new Model(model, own), hasOwnStrata));
  }

  /**
   * The study's design is scaled to all slots. If a covariate's far-out values are outside a set,
   * or have no weight, sums can't tell the rest of it from rounding.
   */
  private boolean hasLostDigits(Bench bench, Subject subject) {
    int kept = subject.fit().equations.keptSlopes();
    Gene gene = subject.gene();
    NullFit model = subject.model();
    return kept < model.frame.covariates.columns()
        && kept < model.slopesWithout(new BitSet(), 0, subject.values(), progress)
        && (gene.pattern() == 0 || kept < bench.slopesOf(gene))
        && kept < model.slopesWithout(gene.uncovered(), gene.pattern(), subject.values(), progress);
  }

  /** Takes covariates and values that were made for the gene's samples. */
  private Tested testWith(RawCovariates covariates, Gene gene, Model own, boolean hasOwnStrata) {
    NullFit model = own.fit();
    float[] values = own.values();
    int[] slots = model.slotsOf(gene);
    SampleSums sums =
        new Regressions(covariates, slots).sums(model.linear, NullFit.picked(slots, values));
    SetFit fit = SetFit.settled(sums, new double[0]);
    Subject subject = new Subject(gene, model, values, fit);
    SetTester tester =
        new SetTester(study, covariates, () -> new Tiles(covariates), _ -> Double.NaN, progress);
    tester.take(gene);
    SetTester.Rows rows = tester.rowsOf(subject, tester.scoresOf(subject));
    return new Tested(
        fit,
        model.hasRedundantCovariatesExactly(gene, fit),
        hasOwnStrata || rows.hasOwnFit(),
        rows.results());
  }
}
