package roost.scan.genes;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.LinearFit;
import roost.scan.stats.LinearRow;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.sums.Design;

/** A set's columns under the model that all sets share, with each gap counted as 0/0. */
record SharedFit(
    Subject subject,
    List<Score> scores,
    GroupSums sums,
    Design design,
    LinearColumns linear,
    DiseaseColumn disease)
    implements Columns {
  @Override
  public @Nullable Outcome whyUntestable() {
    return subject.whyUntestable();
  }

  @Override
  public boolean varies(int place) {
    return scores.get(place).varies();
  }

  @Override
  public Tested test(int place, boolean withEffect) {
    Score score = scores.get(place);
    Gene.Column column = subject.gene().columns().get(place);
    SetFit fit = subject.fit();
    if (subject.model().linear) {
      return linear.test(
          new LinearColumns.Found(
              score.score(),
              score.variance(),
              score.squares(),
              1,
              fit.squares,
              fit.samples,
              fit.equations.rank()),
          column,
          () -> samplesOf(column, score));
    }
    Result result = new Result();
    Outcome outcome = disease.test(subject, column, score, withEffect, result);
    if (outcome != Outcome.TESTED) {
      result.setLog10P(0);
    }
    if (score.shortfall() > 0) {
      result.allowForVariance(1 + score.shortfall());
    }
    return new Tested(
        outcome, result, score.score(), score.variance() * (1 + score.shortfall()), 0);
  }

  private LinearRow.Samples samplesOf(Gene.Column column, Score score) {
    Gene gene = subject.gene();
    int[] slots = subject.model().slotsOf(gene);
    double[] bySlot = new double[design.slots()];
    gene.forCarriers(column, (carrier, copies) -> bySlot[gene.slots()[carrier]] = copies);
    double[] g = Arrays.stream(slots).mapToDouble(slot -> bySlot[slot]).toArray();
    double[] r = NullFit.picked(slots, subject.values());
    SetFit fit = subject.fit();
    LinearFit.subtractFit(design, fit.equations, score.whitened(), slots, g);
    LinearFit.subtractFit(design, fit.equations, fit.score, slots, r);
    return new LinearRow.Samples(slots, g, r);
  }

  @Override
  public @Nullable Draws drawsOf(Gene.Row row) {
    if (subject.model().linear) {
      Gene gene = subject.gene();
      return linear.drawsOf(
          row,
          slot -> gene.uncovered().get(slot) ? Double.NaN : subject.values()[slot],
          subject.variance());
    }
    return new Draws.OfDisease(
        carrier -> Odds.chance(sums.odds[carrier]), carrier -> sums.odds[carrier] > 0);
  }
}
