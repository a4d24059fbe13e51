package roost.scan.added;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.LinearFit;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Vectors;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.support.DoubleStore;
import roost.scan.support.Indexes;

/**
 * What added covariates can pass from one line of predictions to a genotype's score. If predictions
 * hold a covariate's polygenic score, its slope comes out wrong, and its other loci make up for it.
 * That moves T by at most the length of the genotype's projection on the added covariates, times
 * that of the offsets'. Immutable.
 */
public final class Leak {
  /**
   * What a leak is made from, beside the covariates.
   *
   * @param trust the share of the predictions that is the offset
   * @param deviation that of what the covariates leave of the offsets
   * @param length of the offsets' projection on the added covariates, in residual deviations
   * @param heritableLength the same for the heritable ones
   * @param narrowing the residuals' deviation with the offsets, over that without
   * @param shrinkage the factor on BETA for the share of an effect that relatives' predictions take
   */
  record Figures(
      double trust,
      double deviation,
      double length,
      double heritableLength,
      double narrowing,
      double shrinkage) {
    /** The share of an effect that the offsets leave. */
    double kept() {
      return 1 - trust * (1 - 1 / shrinkage);
    }
  }

  final Projection projection;
  final Figures figures;

  /** For each slot its weight, and then what the covariates leave of its offset. */
  private final DoubleStore.StoredFloats bySlot;

  private Leak(Projection projection, Figures figures, DoubleStore.StoredFloats bySlot) {
    this.projection = projection;
    this.figures = figures;
    this.bySlot = bySlot;
  }

  /** The fit without predictions, of some slots. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Plain(int[] slots, double[] weights, double[] residuals) {
    /** For a linear phenotype, whose residuals may be in any unit. */
    public static Plain ofResiduals(int[] slots, double[] residuals) {
      double squares = Vectors.dot(residuals, residuals);
      double scale = squares > 0 ? Math.sqrt(slots.length / squares) : 0;
      double[] ones = new double[slots.length];
      Arrays.fill(ones, 1);
      return new Plain(slots, ones, Arrays.stream(residuals).map(r -> r * scale).toArray());
    }
  }

  /**
   * Works one out.
   *
   * @param predictions of the fit's slots
   * @param shrinkage the factor on BETA that would undo the shrinkage of the whole predictions
   */
  public static Leak of(
      RawCovariates covariates,
      Added added,
      Plain plain,
      double[] predictions,
      double shrinkage,
      DoubleStore store)
      throws IOException {
    int[] slots = plain.slots;
    double[] weights = plain.weights;
    Projection projection = new Projection(covariates, added, slots, weights);
    double[] weighted = new double[slots.length];
    Arrays.setAll(weighted, i -> weights[i] * predictions[i]);
    double[] whitened = projection.whitened(slots, weighted);
    double[] left = predictions.clone();
    LinearFit.subtractFit(projection.design, projection.equations, whitened, slots, left);
    Arrays.setAll(weighted, i -> weights[i] * left[i]);

    // What the covariates have already explained would only be noise in an offset.
    double squares = Vectors.dot(weighted, left);
    double slope = squares > 0 ? Vectors.dot(plain.residuals, left) / squares : 0;
    double trust = Math.clamp(slope, 0, 1);
    double gain = trust * (2 * slope - trust) * Vectors.dot(weighted, weighted);
    double narrowing =
        gain > 0 ? Math.sqrt(Math.max(1e-6, 1 - gain / Arrays.stream(weights).sum())) : 1;
    float[] bySlot = new float[2 * projection.design.slots()];
    for (int i = 0; i < slots.length; i++) {
      bySlot[2 * slots[i]] = (float) weights[i];
      bySlot[2 * slots[i] + 1] = (float) (trust * left[i]);
    }
    ToDoubleFunction<Projection.Part> reach =
        part ->
            trust * part.lengthOf(whitened) * part.stretchOf(whitened, slots, weights) / narrowing;
    double length = reach.applyAsDouble(projection.ofAdded);
    double heritableLength = reach.applyAsDouble(projection.ofHeritable);
    return new Leak(
        projection,
        new Figures(
            trust,
            trust * Math.sqrt(squares / projection.weight),
            length,
            heritableLength,
            narrowing,
            shrinkage),
        store.add(bySlot));
  }

  public void write(DataOutput out) throws IOException {
    projection.added.write(out);
    out.writeDouble(figures.trust);
    out.writeDouble(figures.deviation);
    out.writeDouble(figures.length);
    out.writeDouble(figures.heritableLength);
    out.writeDouble(figures.narrowing);
    out.writeDouble(figures.shrinkage);
    ByteBuffer values = ByteBuffer.allocate((int) bytes(projection.design.slots()));
    values.asFloatBuffer().put(bySlot(new DoubleStore.Buffer()), 0, 2 * projection.design.slots());
    out.write(values.array());
  }

  public static Leak read(RawCovariates covariates, DataInput in, DoubleStore store)
      throws IOException {
    Added added = Added.read(in);
    Figures figures =
        new Figures(
            in.readDouble(),
            in.readDouble(),
            in.readDouble(),
            in.readDouble(),
            in.readDouble(),
            in.readDouble());
    float[] bySlot = new float[2 * covariates.design().slots()];
    byte[] values = new byte[Float.BYTES * bySlot.length];
    in.readFully(values);
    ByteBuffer.wrap(values).asFloatBuffer().get(bySlot);
    int[] slots = Indexes.below(bySlot.length / 2, slot -> bySlot[2 * slot] > 0);
    double[] weights = Arrays.stream(slots).mapToDouble(slot -> bySlot[2 * slot]).toArray();
    return new Leak(new Projection(covariates, added, slots, weights), figures, store.add(bySlot));
  }

  /** What one adds to its store. */
  public static long bytes(int slots) {
    return 2L * Float.BYTES * slots;
  }

  /** As much of some predictions as is to be their offsets. */
  public double[] offsetsOf(double[] predictions) {
    return Arrays.stream(predictions).map(value -> figures.trust * value).toArray();
  }

  float[] bySlot(DoubleStore.Buffer buffer) {
    return bySlot.fetch(buffer);
  }

  /**
   * What to multiply BETA and SE by, after the factor that would undo the shrinkage of the whole
   * predictions.
   */
  public double effectScale() {
    return 1 / (figures.shrinkage * figures.kept());
  }

  /** For genotypes that these slots have a call of. */
  public LeakMender among(BitSet called) {
    return new LeakMender(this, bySlot(new DoubleStore.Buffer()), called);
  }

  /**
   * Whether a row is small without the predictions too, even if those who lack a call have offsets
   * that are a whole deviation from the others'.
   */
  private boolean staysSmall(double statistic, Column column, int called) {
    double weight = projection.weight * called / projection.design.slots();
    double length = column.length(weight);
    double ofUncalled = column.sum / weight * (projection.weight - weight) * figures.deviation;
    return Reporting.isNormal(
        Math.abs(statistic * figures.narrowing + column.product / length) + ofUncalled / length);
  }

  /** Fetches a leak's values once for a run of its rows. Not thread-safe. */
  public static final class Reader {
    private final DoubleStore.Buffer buffer = new DoubleStore.Buffer();
    private final CarrierLister lister = new CarrierLister();
    private @Nullable Leak last;
    private float[] values = {};

    /** Mends a single variant's row. */
    public void mend(Leak leak, Calls calls, SampleLists lists, Result result) {
      result.scaleEffect(leak.effectScale());
      double statistic = result.statistic();
      boolean isSmall = Reporting.isNormal(statistic);
      if (isSmall && leak.figures.heritableLength == 0) {
        return;
      }
      if (!leak.equals(last)) {
        last = null;
        values = leak.bySlot(buffer);
        last = leak;
      }
      Listed list = lister.of(calls.carriers());
      Column column =
          new Column(
              values,
              list.slots(),
              list.from(),
              list.to(),
              i -> list.units()[i] * (1.0 / UNITS_PER_COPY));
      if (isSmall && leak.staysSmall(statistic, column, calls.called())) {
        return;
      }
      LeakMender mender = new LeakMender(leak, values, calls.calledSlots(lists));
      if (!isSmall || mender.isPlainlyLarge(statistic, column)) {
        var _ = mender.mend(statistic, column, result);
      }
    }
  }
}
