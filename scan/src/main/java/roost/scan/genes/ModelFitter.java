package roost.scan.genes;

import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.added.Added;
import roost.scan.added.Leak;
import roost.scan.fit.Binary;
import roost.scan.rows.Budget;
import roost.scan.rows.Slots;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.SampleLists;
import roost.scan.support.DoubleStore;
import roost.scan.table.EffectScales;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.table.Table;
import roost.scan.tails.StrataFinder;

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
  private final Batches batches;
  private final Frame plainFrame;
  private final Frame batched;
  private final boolean studentP;

  /** Those of the predictions that the sets need, or else only 0. */
  private final int[] lines;

  public ModelFitter(
      Table table, List<int[]> sampleLists, Definitions definitions, TaskContext context) {
    slots = new Slots(table, sampleLists);
    phenotypes = table.phenotypes();
    studentP = table.studentP();
    covariates = slots.covariates(Budget.of(context), context);
    batches = new Batches(slots.lists());
    plainFrame = new Frame(covariates, Budget.of(context));
    batched = plainFrame.with(batches.strata(), context::progress);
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

  Batches batches() {
    return batches;
  }

  /** What the summary says of the batches, unless the covariates tell them apart. */
  public Optional<String> adjustment() {
    return batched.isPlain()
        ? Optional.empty()
        : Optional.of(
            "The covariates don't tell the %d batches apart, so each set is adjusted for those that cover it. Tiny ones are pooled."
                .formatted(batches.count()));
  }

  /** Takes the phenotypes to test, and those that the batch nearly determines. */
  public void writeStudy(BitSet tested, BitSet bound, DataOutput out) throws IOException {
    GeneStudy.write(phenotypes, tested, bound, slots.rows(), covariates, lines, out);
  }

  /** Fits and writes this task's share. Returns those of it that the batch nearly determines. */
  BitSet fitShare(TaskContext context) throws IOException {
    BitSet bound = new BitSet();
    int[] share =
        IntStream.range(0, phenotypes.size())
            .filter(index -> index % context.tasks() == context.task())
            .toArray();
    OutputStream[] files = new OutputStream[share.length];
    for (int i = 0; i < share.length; i++) {
      files[i] = context.create(fileOf(share[i]));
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
      for (int i = 0; i < some.size(); i++) {
        bound.set(share[first + i], some.get(i).boundToBatch);
      }
      for (int line : lines) {
        List<OfLine> fitted = fit(some, line, context);
        for (int i = 0; i < fitted.size(); i++) {
          DataOutputStream buffered = Binary.to(files[first + i]);
          fitted.get(i).write(buffered);
          buffered.flush();
        }
      }
    }
    return bound;
  }

  private static List<OfLine> fit(List<Fitting> some, int line, TaskContext context)
      throws IOException {
    try {
      return some.parallelStream().map(each -> each.fit(line, context)).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * What {@link NullFits} reads for one line.
   *
   * @param sloped the model with {@link BatchSlopes}, if it needs any
   */
  private record OfLine(Fitted model, @Nullable Leak leak, @Nullable Fitted sloped) {
    void write(DataOutput out) throws IOException {
      model.write(out);
      out.writeBoolean(leak != null);
      if (leak != null) {
        leak.write(out);
      }
      out.writeBoolean(sloped != null);
      if (sloped != null) {
        sloped.write(out);
      }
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

    /** If so, its models have no intercepts for the batches. */
    final boolean boundToBatch;

    private final Fitted unpredicted;

    /** From {@link BatchSlopes}. */
    private final double[] ofBatches;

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
        plain = regressions.subtractFit(fitted, phenotype.rank());
        unit = standardise();
      } else {
        plain = regressions.subtractFit(outcomes.clone(), phenotype.rank());
        double share = Arrays.stream(outcomes).average().orElse(0);
        double level = StrictMath.log(share / (1 - share));
        fitted = regressions.logOdds(outcomes, _ -> level, phenotype.rank());
        unit = 1;
      }
      Fitted without = plainFit(null);
      Fitted with = adjusted(without);
      boundToBatch = Fitted.isDetermined(without.sums().spread(linear), with.sums().spread(linear));
      unpredicted = boundToBatch ? without : with;
      double[] model =
          NullFit.picked(Arrays.stream(usable).map(batched::slotOf).toArray(), with.values());
      ofBatches =
          boundToBatch
              ? new double[0]
              : BatchSlopes.offsets(covariates, batches.strata(), usable, linear, model);
    }

    private Fitted plainFit(double @Nullable [] offsets) {
      int lostRank = phenotype.rank() - plain.equations.rank();
      return Fitted.of(linear, unit, phenotype.rank(), lostRank, regressions, valuesWith(offsets));
    }

    private Fitted adjusted(Fitted without) {
      return batched.isPlain()
          ? without
          : Fitted.adjusted(
              linear,
              unit,
              without.lostRank(),
              batched,
              batched.valuesFrom(plainFrame, without.values()));
    }

    /** A second fit takes out what rounding left. A perfect one leaves zeros. */
    private double standardise() {
      double squares = regressions.subtractFit(fitted, phenotype.rank()).squares;
      boolean perfect = !(squares > PERFECT * Arrays.stream(outcomes).map(y -> y * y).sum());
      double spread = Math.sqrt(squares / Math.max(1, usable.length - plain.equations.rank()));
      Arrays.setAll(fitted, i -> perfect ? 0 : fitted[i] / spread);
      return perfect ? 1 : spread;
    }

    OfLine fit(int line, TaskContext context) {
      Predictions predictions = phenotype.predictions();
      context.progress();
      if (predictions == null) {
        return lineOf(withStrata(unpredicted), null);
      }
      double[] whole = predictions.of(rows, line, context);
      Leak leak = leakOf(whole, EffectScales.of(phenotype).onContig(line), context);
      Fitted plainFit = plainFit(leak == null ? whole : leak.offsetsOf(whole));
      return lineOf(withStrata(boundToBatch ? plainFit : adjusted(plainFit)), leak);
    }

    private OfLine lineOf(Fitted model, @Nullable Leak leak) {
      if (ofBatches.length == 0) {
        return new OfLine(model, leak, null);
      }
      float[] values = model.values().clone();
      for (int i = 0; i < ofBatches.length; i++) {
        int slot = batched.slotOf(usable[i]);
        double before = values[slot];
        values[slot] = (float) (linear ? before - ofBatches[i] : Odds.moved(before, ofBatches[i]));
      }
      Fitted sloped = Fitted.adjusted(linear, unit, model.lostRank(), batched, values);
      return new OfLine(model, leak, withStrata(sloped));
    }

    private @Nullable Leak leakOf(double[] predictions, double shrinkage, TaskContext context) {
      Added added = slots.addedFor(phenotype);
      if (added.isEmpty()) {
        return null;
      }
      double[] values = valuesWith(null);
      Leak.Plain without =
          linear
              ? Leak.Plain.ofResiduals(usable, values)
              : new Leak.Plain(
                  usable,
                  Regressions.weightsOf(false, values),
                  Arrays.stream(values).map(Odds::residual).toArray());
      try {
        DoubleStore onHeap = new DoubleStore(context.workFolder(), Long.MAX_VALUE);
        return Leak.of(covariates, added, without, predictions, shrinkage, onHeap);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Fitted withStrata(Fitted model) {
      if (!linear || studentP) {
        return model;
      }
      Frame frame = boundToBatch ? plainFrame : batched;
      int[] own = Arrays.stream(usable).map(frame::slotOf).toArray();
      double[] residuals = NullFit.picked(own, model.values());
      double[] means = new double[own.length];
      Arrays.setAll(means, i -> outcomes[i] / unit - residuals[i]);
      return model.with(StrataFinder.find(frame.features(), own, residuals, means));
    }

    private double[] valuesWith(double @Nullable [] offsets) {
      double[] values = fitted.clone();
      if (offsets != null) {
        if (linear) {
          Arrays.setAll(values, i -> fitted[i] - offsets[i]);
          regressions.subtractFit(values, phenotype.rank());
        } else {
          values = regressions.logOdds(outcomes, i -> fitted[i] + offsets[i], phenotype.rank());
        }
      }
      for (int i = 0; !linear && i < values.length; i++) {
        values[i] = Odds.of(outcomes[i] > 0, values[i]);
      }
      return values;
    }
  }
}
