package roost.scan.added;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Vectors;

/**
 * Moves rows towards those of a scan without predictions, by no more than their {@link Leak} can
 * have passed to them. Their genotypes have the same called slots, and those without a call count
 * as the mean. Not thread-safe.
 */
public final class LeakMender {
  /** A genotype's χ² on some covariates counts as chance up to so many deviations. */
  private static final double CHANCE = 3;

  private final Projection projection;
  private final Leak.Figures figures;
  private final float[] values;
  private final BitSet called;

  /** The called slots' Σw, and Σw times their offsets. */
  private final double weight;

  private final double offsets;

  /** Their Σwx, once it is needed. */
  private double @Nullable [] ofCalled;

  LeakMender(Leak leak, float[] values, BitSet called) {
    projection = leak.projection;
    figures = leak.figures;
    this.values = values;
    this.called = called;
    // All slots' offsets add up to 0, so the fewer of the called and the others will do.
    boolean fewCalled = 2 * called.cardinality() < projection.design.slots();
    BitSet fewer = fewCalled ? called : uncalled();
    double weights = 0;
    double sum = 0;
    for (int slot = fewer.nextSetBit(0); slot >= 0; slot = fewer.nextSetBit(slot)) {
      for (int end = fewer.nextClearBit(slot); slot < end; slot++) {
        weights += values[2 * slot];
        sum += values[2 * slot] * values[2 * slot + 1];
      }
    }
    weight = fewCalled ? weights : projection.weight - weights;
    offsets = fewCalled ? sum : -sum;
  }

  private BitSet uncalled() {
    BitSet others = (BitSet) called.clone();
    others.flip(0, projection.design.slots());
    return others;
  }

  private double[] productsOf(int[] slots, IntToDoubleFunction factors) {
    double[] weighted = new double[slots.length];
    Arrays.setAll(weighted, i -> factors.applyAsDouble(i) * values[2 * slots[i]]);
    return projection.productsOf(slots, weighted);
  }

  private double[] ofCalled() {
    if (ofCalled == null) {
      ofCalled = productsOf(uncalled().stream().toArray(), _ -> -1);
      Vectors.addScaled(ofCalled, 1, projection.ofEveryone);
    }
    return ofCalled;
  }

  /**
   * Changes a result, and returns what that has multiplied its T or Z by.
   *
   * @param carriers slots in order
   * @param copies by place among those
   */
  public double mend(double statistic, int[] carriers, IntToDoubleFunction copies, Result result) {
    return mend(statistic, new Column(values, carriers, 0, carriers.length, copies), result);
  }

  /** The T or Z without predictions, for a g̃ of this length. */
  private double plain(double statistic, Column column, double length) {
    return statistic * figures.narrowing()
        + (column.product - column.sum / weight * offsets) / length;
  }

  /** Whether a row might be significant without the predictions. */
  boolean isPlainlyLarge(double statistic, Column column) {
    return !Reporting.isNormal(plain(statistic, column, column.length(weight)));
  }

  double mend(double statistic, Column column, Result result) {
    double[] whitened =
        productsOf(
            Arrays.copyOfRange(column.carriers, column.from, column.to),
            i -> column.copies.applyAsDouble(column.from + i));
    double mean = column.sum / weight;
    Vectors.addScaled(whitened, -mean, ofCalled());
    projection.equations.whiten(whitened);
    double length = Math.sqrt(column.squares - mean * column.sum - Vectors.dot(whitened, whitened));
    if (!(length > 0) || statistic == 0) {
      return 1;
    }
    double size = Math.abs(statistic);
    double plain = Math.signum(statistic) * plain(statistic, column, length);
    double loss = figures.length() * projection.ofAdded.lengthOf(whitened) / length;
    double gain = figures.heritableLength() * alongHeritable(whitened, length);
    double least = Math.min(Math.max(0, size - loss), size - gain);
    double moved = Math.clamp(plain, least, size + gain);
    double effect = Math.clamp(plain / figures.narrowing() * figures.kept(), least, size + gain);
    result.move(moved / size, effect / size);
    return moved / size;
  }

  /**
   * The share of g̃'s length that heritable covariates explain beyond chance. Only that lets a row
   * gain, since in large families the scan without predictions is inflated.
   */
  private double alongHeritable(double[] whitened, double length) {
    double along = projection.ofHeritable.lengthOf(whitened) / length;
    double columns = projection.ofHeritable.columns();
    double byChance = (columns + CHANCE * Math.sqrt(2 * columns)) / projection.samples;
    return Math.sqrt(Math.max(0, along * along - byChance));
  }
}
