package roost.scan.genes;

import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.fit.Binary;
import roost.scan.rows.Budget;
import roost.scan.rows.Slots;
import roost.scan.stats.Equations;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.SampleLists;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.table.Table;

/**
 * Fits the null models in the first stage, whose reducers share the phenotypes out. So each is
 * fitted once in the cluster, and the second stage needs no table. Immutable.
 */
public final class ModelFitter {
  /** A fit is perfect if it leaves less than this share of the phenotype's squares. */
  private static final double PERFECT = 1e-22;

  /** The heap that a fit takes while it runs. */
  private static final int BYTES_PER_SLOT = 160;

  private final Slots slots;
  private final List<Phenotype> phenotypes;
  private final RawCovariates covariates;

  /** Those of the predictions that the sets need, or else only 0. */
  private final int[] lines;

  public ModelFitter(
      Table table, List<int[]> sampleLists, Definitions definitions, TaskContext context) {
    slots = new Slots(table, sampleLists);
    phenotypes = table.phenotypes();
    covariates = slots.covariates(Budget.of(context), context::progress);
    lines =
        phenotypes.getFirst().predictions() == null
            ? new int[1]
            : definitions.contigs().map(Predictions::lineOf).distinct().sorted().toArray();
  }

  /** It holds a model for each line, all of one length. */
  static String fileOf(int phenotype) {
    return "model-" + phenotype;
  }

  SampleLists lists() {
    return slots.lists();
  }

  public void writeStudy(DataOutput out) throws IOException {
    GeneStudy.write(phenotypes, slots.rows(), covariates, lines, out);
  }

  /** Fits and writes this task's share. */
  void fitShare(TaskContext context) throws IOException {
    int[] share =
        IntStream.range(0, phenotypes.size())
            .filter(index -> index % context.tasks() == context.task())
            .toArray();
    DataOutputStream[] files = new DataOutputStream[share.length];
    for (int i = 0; i < share.length; i++) {
      files[i] = Binary.to(context.create(fileOf(share[i])));
    }
    long fitting = context.memory() / (BYTES_PER_SLOT * (slots.rows().length + 1L));
    int atOnce = Math.clamp(fitting, 1, Runtime.getRuntime().availableProcessors());
    for (int first = 0; first < share.length; first += atOnce) {
      context.status("Fitting the model of " + phenotypes.get(share[first]).name());
      List<Fitting> some =
          Arrays.stream(share, first, Math.min(share.length, first + atOnce))
              .parallel()
              .mapToObj(index -> new Fitting(phenotypes.get(index)))
              .toList();
      for (int line : lines) {
        List<NullFit.Fitted> fitted = fit(some, line, context);
        for (int i = 0; i < fitted.size(); i++) {
          fitted.get(i).write(files[first + i]);
          files[first + i].flush();
        }
      }
    }
  }

  private static List<NullFit.Fitted> fit(List<Fitting> some, int line, TaskContext context)
      throws IOException {
    try {
      return some.parallelStream().map(each -> each.fit(line, context)).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** One phenotype, with what all of its lines share. */
  private final class Fitting {
    private final Phenotype phenotype;
    private final boolean linear;
    private final int[] usable;
    private final int[] rows;
    private final Regressions regressions;
    private final double[] outcomes;
    private final SetFit plain;

    /** Without predictions: the residuals with a variance of 1, or the log odds. */
    private final double[] fitted;

    private final double unit;

    Fitting(Phenotype phenotype) {
      this.phenotype = phenotype;
      linear = phenotype.kind() == Phenotype.Kind.LINEAR;
      int[] rowOfSlot = slots.rows();
      usable =
          IntStream.range(0, rowOfSlot.length)
              .filter(slot -> phenotype.usable().get(rowOfSlot[slot]))
              .toArray();
      rows = Arrays.stream(usable).map(slot -> rowOfSlot[slot]).toArray();
      regressions = new Regressions(covariates, usable);
      outcomes = phenotype.values(rows);
      if (linear) {
        fitted = outcomes.clone();
        plain = subtractFit(fitted);
        unit = standardise();
      } else {
        plain = subtractFit(outcomes.clone());
        double share = Arrays.stream(outcomes).average().orElse(0);
        double level = StrictMath.log(share / (1 - share));
        fitted = regressions.logOdds(outcomes, _ -> level, phenotype.rank());
        unit = 1;
      }
    }

    /** A second fit takes out what rounding left. A perfect one leaves zeros. */
    private double standardise() {
      double squares = subtractFit(fitted).squares;
      boolean perfect = !(squares > PERFECT * Arrays.stream(outcomes).map(y -> y * y).sum());
      double spread = Math.sqrt(squares / Math.max(1, usable.length - plain.equations.rank()));
      Arrays.setAll(fitted, i -> perfect ? 0 : fitted[i] / spread);
      return perfect ? 1 : spread;
    }

    NullFit.Fitted fit(int line, TaskContext context) {
      try {

        Predictions.Line predictions =
            Predictions.lines(List.of(phenotype), line, context.memory() / 8, context).get(0);
        double[] values = valuesWith(predictions);
        float[] bySlot = new float[covariates.design().slots()];
        Arrays.fill(bySlot, Float.NaN);
        for (int i = 0; i < usable.length; i++) {
          bySlot[usable[i]] = (float) values[i];
          values[i] = bySlot[usable[i]];
        }
        context.progress();
        int lostRank = phenotype.rank() - plain.equations.rank();
        return new NullFit.Fitted(
            unit, phenotype.rank(), lostRank, regressions.sums(linear, values), bySlot);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private double[] valuesWith(Predictions.@Nullable Line predictions) {
      double[] values = fitted.clone();
      if (predictions != null) {
        double[] offsets = predictions.of(rows);
        if (linear) {
          Arrays.setAll(values, i -> fitted[i] - offsets[i]);
          subtractFit(values);
        } else {
          values = regressions.logOdds(outcomes, i -> fitted[i] + offsets[i], phenotype.rank());
        }
      }
      for (int i = 0; !linear && i < values.length; i++) {
        values[i] = Odds.of(outcomes[i] > 0, values[i]);
      }
      return values;
    }

    /**
     * Sums can't tell a covariate that hardly varies among the usable from one that is redundant.
     */
    private boolean hasLostDigits(Equations equations) {
      int kept = equations.keptSlopes();
      return usable.length > 0
          && kept < covariates.columns()
          && equations.rank() < phenotype.rank()
          && kept < covariates.slopesAmong(usable, () -> {});
    }

    /** Leaves the residuals in the array. */
    private SetFit subtractFit(double[] values) {
      SetFit fit = regressions.subtractFit(values);
      return hasLostDigits(fit.equations)
          ? covariates.among(
              usable,
              Regressions.weightsOf(true, values),
              () -> {},
              own -> new Regressions(own, usable).subtractFit(values))
          : fit;
    }
  }
}
