package roost.scan.genes;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.scan.levels.ConditionalFit;
import roost.scan.levels.LevelFit;
import roost.scan.levels.LevelFit.Genotype;
import roost.scan.levels.LevelFit.Score;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;

/**
 * A set's columns under a fit with its {@link GapLevels}. A gap counts as its {@link CalledMeans
 * mean}, which leaves a score's mean at 0 even if the fit misses a kit.
 */
final class OwnFit implements Columns {
  private final Subject subject;
  private final Gene gene;
  private final Frame frame;
  private final LevelFit fit;
  private final LinearColumns linear;

  /** Null for a linear phenotype. */
  private final @Nullable ConditionalFit disease;

  private final Map<Integer, Score> scores = new HashMap<>();
  private final Runnable progress;

  /** Σr², or for a disease Σw. */
  private final double spread;

  /** Null for a disease. */
  private final @Nullable CalledSpread called;

  /** Takes the design of the shared model, and its residuals by the study's slots. */
  OwnFit(
      Subject subject,
      IntUnaryOperator batchOf,
      Design shared,
      float[] residuals,
      LinearColumns linear,
      Runnable progress) {
    this.subject = subject;
    this.linear = linear;
    this.progress = progress;
    gene = subject.gene();
    frame = subject.model().frame;
    GapLevels chosen = new GapLevels(subject, batchOf, residuals);
    Design design = frame.covariates.design();
    float[] values = subject.values();
    if (subject.model().linear) {
      disease = null;
      fit = LevelFit.linear(design, chosen.covariates, chosen.levels, slot -> values[slot]);
      spread = Vectors.dot(fit.residuals(), fit.residuals());
      called = new CalledSpread(subject, shared, fit);
    } else {
      disease =
          new ConditionalFit(
              design,
              chosen.covariates,
              chosen.levels,
              slot -> values[slot] > 0,
              slot -> Odds.logOf(values[slot]),
              progress);
      fit = disease.fit();
      spread = fit.weight();
      called = null;
    }
  }

  private Score scoreOf(int place) {
    progress.run();
    return scores.computeIfAbsent(place, _ -> fit.scoreOf(genotype(place)));
  }

  private int freedom() {
    return fit.levels().samples() - fit.rank();
  }

  private Genotype genotype(int place) {
    Gene.Column column = gene.columns().get(place);
    Lacked lacked = column.lacked();
    return sink -> {
      gene.forCarriers(column, (carrier, copies) -> sink.add(gene.slots()[carrier], copies));
      for (int i = 0; i < lacked.places().length; i++) {
        Lack lack = gene.kits().lacks().get(lacked.places()[i]);
        lack.addTo(lacked.times()[i], (slot, copies) -> sink.add(frame.slotOf(slot), copies));
      }
    };
  }

  @Override
  public @Nullable Outcome whyUntestable() {
    boolean hasGaps = !gene.kits().lacks().isEmpty();
    if (hasGaps && Fitted.isDetermined(subject.fit().spread(disease == null), spread)) {
      return Outcome.UNEVEN_CALLS;
    }
    if (disease != null && spread < NullFit.SEPARATED) {
      return Outcome.PERFECT_FIT;
    }
    return freedom() < 2 ? Outcome.TOO_FEW_SAMPLES : null;
  }

  @Override
  public boolean varies(int place) {
    return scoreOf(place).varies();
  }

  @Override
  public Tested test(int place, boolean withEffect) {
    Score score = scoreOf(place);
    if (disease == null) {
      Gene.Column column = gene.columns().get(place);
      return linear.test(
          new LinearColumns.Found(
              score.score(),
              score.variance(),
              score.squares(),
              1 + requireNonNull(called).varianceOf(column) / score.variance(),
              spread,
              fit.levels().samples(),
              fit.rank()),
          column,
          () -> fit.samplesOf(genotype(place), score));
    }
    Result result = new Result();
    disease.test(genotype(place), score, withEffect ? 0 : Double.NEGATIVE_INFINITY, result);
    return new Tested(Outcome.TESTED, result, score.score(), disease.varianceOf(score), 0);
  }

  @Override
  public @Nullable Draws drawsOf(Gene.Row row) {
    if (disease == null) {
      return linear.drawsOf(
          row,
          slot -> fit.sampleOf(slot) < 0 ? Double.NaN : fit.residuals()[fit.sampleOf(slot)],
          spread / freedom());
    }
    ConditionalFit own = disease;
    return new Draws.OfDisease(
        carrier -> own.chanceOf(gene.slots()[carrier]),
        carrier -> subject.values()[gene.slots()[carrier]] > 0);
  }
}
