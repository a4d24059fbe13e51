package roost.scan.genes;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.RawCovariates;

/**
 * Tests one gene against one phenotype after another, with the cheapest fit that is accurate. Not
 * thread-safe.
 */
final class GeneTester {
  /** A gene's rows for one phenotype. */
  record Tested(SetFit fit, boolean hasRedundantCovariates, List<RowResult> rows) {}

  private final GeneStudy study;
  private final Runnable progress;
  private final SetTester usual;

  /** The covariates that aren't redundant among the gene's samples, or −1 until it is needed. */
  private int slopes;

  GeneTester(GeneStudy study, Runnable progress) {
    this.study = study;
    this.progress = progress;
    usual = new SetTester(study, study.covariates(), study::mostPredicted, progress);
  }

  void take(Gene gene) {
    usual.take(gene);
    slopes = -1;
  }

  /** Takes the gene that was taken, and the model's values. */
  Tested test(Gene gene, NullFit model, float[] values) {
    Subject subject = new Subject(gene, model, values, model.on(gene, values));
    List<Score> scores = usual.scoresOf(subject);
    if (!hasLostDigits(subject) && !SetTester.areAccurate(subject, scores)) {
      subject = new Subject(gene, model, values, model.exactlyOn(gene, values));
      scores = usual.scoresOf(subject);
    }
    if (!hasLostDigits(subject)) {
      return new Tested(
          subject.fit(),
          model.hasRedundantCovariates(subject.fit()),
          usual.rowsOf(subject, scores));
    }
    int[] slots = model.slotsOf(gene);
    float[] own = model.valuesOn(gene, values);
    double[] weights = Regressions.weightsOf(model.linear, NullFit.picked(slots, own));
    return study
        .covariates()
        .among(slots, weights, progress, made -> testWith(made, gene, model, own));
  }

  /**
   * The study's design is scaled to all slots. If a covariate's far-out values are outside a set,
   * or have no weight, sums can't tell the rest of it from rounding.
   */
  private boolean hasLostDigits(Subject subject) {
    int kept = subject.fit().equations.keptSlopes();
    Gene gene = subject.gene();
    NullFit model = subject.model();
    return kept < study.covariates().columns()
        && kept < model.slopesWithout(new BitSet(), 0, subject.values(), progress)
        && (gene.pattern() == 0 || kept < slopesOf(gene))
        && kept < model.slopesWithout(gene.uncovered(), gene.pattern(), subject.values(), progress);
  }

  private int slopesOf(Gene gene) {
    if (slopes < 0) {
      int[] covered =
          IntStream.range(0, study.lists().slots()).filter(s -> !gene.uncovered().get(s)).toArray();
      slopes = study.covariates().slopesAmong(covered, progress);
    }
    return slopes;
  }

  /** Takes covariates and values that were made for the gene's samples. */
  private Tested testWith(RawCovariates covariates, Gene gene, NullFit model, float[] values) {
    int[] slots = model.slotsOf(gene);
    SampleSums sums =
        new Regressions(covariates, slots).sums(model.linear, NullFit.picked(slots, values));
    SetFit fit = SetFit.settled(sums, new double[0]);
    Subject subject = new Subject(gene, model, values, fit);
    SetTester tester = new SetTester(study, covariates, _ -> Double.NaN, progress);
    tester.take(gene);
    return new Tested(
        fit, fit.equations.rank() < model.rank(), tester.rowsOf(subject, tester.scoresOf(subject)));
  }
}
