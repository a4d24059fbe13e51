package roost.scan.added;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import roost.scan.stats.LinearFit;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Vectors;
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
   * @param length of the offsets' projection on the added covariates, in residual deviations
   * @param narrowing the residuals' deviation with the offsets, over that without
   */
  private record Figures(double trust, double length, double narrowing) {}

  private final Projection projection;
  private final Figures figures;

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

  /** Takes the predictions of the fit's slots. */
  public static Leak of(
      RawCovariates covariates, Added added, Plain plain, double[] predictions, DoubleStore store)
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
    double length = trust * projection.lengthOfAdded(whitened) / narrowing;
    return new Leak(projection, new Figures(trust, length, narrowing), store.add(bySlot));
  }

  public void write(DataOutput out) throws IOException {
    projection.added.write(out);
    out.writeDouble(figures.trust);
    out.writeDouble(figures.length);
    out.writeDouble(figures.narrowing);
    ByteBuffer values = ByteBuffer.allocate((int) bytes(projection.design.slots()));
    values.asFloatBuffer().put(bySlot(), 0, 2 * projection.design.slots());
    out.write(values.array());
  }

  public static Leak read(RawCovariates covariates, DataInput in, DoubleStore store)
      throws IOException {
    Added added = Added.read(in);
    Figures figures = new Figures(in.readDouble(), in.readDouble(), in.readDouble());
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

  private float[] bySlot() {
    return bySlot.fetch(new DoubleStore.Buffer());
  }

  /**
   * What to multiply BETA and SE by, after the factor that would undo the shrinkage of the whole
   * predictions.
   */
  public double effectScale(double ofWhole) {
    return 1 / (ofWhole - figures.trust * (ofWhole - 1));
  }

  /** For genotypes that these slots have a call of. */
  public Among among(BitSet called) {
    return new Among(called);
  }

  /** The sums of some slots, each times a factor and its weight. */
  private final class Sums {
    final double[] products;
    double weights;
    double squares;
    double offsets;

    Sums(float[] values, int[] slots, IntToDoubleFunction factors) {
      double[] weighted = new double[slots.length];
      for (int i = 0; i < slots.length; i++) {
        double times = factors.applyAsDouble(i);
        weighted[i] = times * values[2 * slots[i]];
        weights += weighted[i];
        squares += times * weighted[i];
        offsets += weighted[i] * values[2 * slots[i] + 1];
      }
      products = projection.productsOf(slots, weighted);
    }
  }

  /** Judges the genotypes of one set of called slots. */
  public final class Among {
    private final float[] values = bySlot();
    private final Sums uncalled;

    private Among(BitSet called) {
      BitSet others = new BitSet();
      others.set(0, projection.design.slots());
      others.andNot(called);
      uncalled = new Sums(values, others.stream().toArray(), _ -> 1);
    }

    /**
     * The share of a T or Z that stands. It moves towards that of a scan without predictions, by no
     * more than can have leaked, and only towards 0. Those without a call count as the mean.
     *
     * @param carriers slots in order
     * @param copies by place among those
     */
    public double shareOf(double statistic, int[] carriers, IntToDoubleFunction copies) {
      Sums own = new Sums(values, carriers, copies);
      double mean = own.weights / (projection.weight - uncalled.weights);
      double[] whitened = own.products;
      Vectors.addScaled(whitened, -mean, projection.ofEveryone);
      Vectors.addScaled(whitened, mean, uncalled.products);
      projection.equations.whiten(whitened);
      double deviation =
          Math.sqrt(own.squares - mean * own.weights - Vectors.dot(whitened, whitened));
      if (!(deviation > 0) || statistic == 0) {
        return 1;
      }
      double plain =
          statistic * figures.narrowing + (own.offsets + mean * uncalled.offsets) / deviation;
      double most = figures.length * projection.lengthOfAdded(whitened) / deviation;
      return Math.clamp(Math.max(plain / statistic, 1 - most / Math.abs(statistic)), 0, 1);
    }
  }
}
