package roost.scan.genes;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.sums.Design;

/**
 * The covariates of some samples, side by side, since many phenotypes pass over them. Vectors have
 * the slopes first, and then the levels. It is reused.
 */
final class CarrierRows {
  /** Each lane is one covariate's sum, so the vectors' length changes no bit. */
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

  /** So many rows stay in the nearest cache while each vector of their covariates is summed. */
  private static final int CHUNK = 32;

  /** Beyond this many values, a gene's rows are read from the design each time. */
  private final long mostValues;

  private final Design design;
  private final int slopes;
  private final double[] partial;
  private int[] slots = {};
  private int[] levels = {};
  private double[] rows = {};

  /** The samples whose rows are held. */
  private int first;

  private int end;

  CarrierRows(Design design, long bytes) {
    this.design = design;
    slopes = design.layout().slopes();
    mostValues = Math.max(slopes, bytes / Double.BYTES);
    partial = new double[slopes + DOUBLES.length()];
  }

  int terms() {
    return slopes + design.layout().levels();
  }

  void take(int[] chosen) {
    slots = chosen;
    if (levels.length < chosen.length) {
      levels = new int[2 * chosen.length];
    }
    for (int i = 0; i < chosen.length; i++) {
      levels[i] = design.level(chosen[i]);
    }
    first = 0;
    end = 0;
  }

  /** Makes sure that a sample's row is held, and returns where the held ones end. */
  private int hold(int sample) {
    if (sample < first || sample >= end) {
      int most = (int) Math.min(mostValues / Math.max(1, slopes), slots.length);
      first = most == slots.length ? 0 : sample;
      end = Math.min(slots.length, first + most);
      if (rows.length < most * slopes + DOUBLES.length()) {
        rows = new double[(int) Math.min(mostValues, 2L * most * slopes) + DOUBLES.length()];
      }
      for (int i = first; i < end; i++) {
        for (int j = 0; j < slopes; j++) {
          rows[(i - first) * slopes + j] = design.covariate(slots[i], j);
        }
      }
    }
    return end;
  }

  int levelOf(int sample) {
    return levels[sample];
  }

  int slopes() {
    return slopes;
  }

  /** Adds Σwx over some samples in a row to a vector. Each sum runs in their order. */
  void addWeighted(int from, int to, double[] weights, double[] into) {
    addToSlopes(from, to, weights, into, 0);
    addToLevels(from, to, 1, weights, into);
  }

  /** The slopes' part of that, at some place. */
  void addToSlopes(int from, int to, double[] weights, double[] into, int at) {
    System.arraycopy(into, at, partial, 0, slopes);
    Arrays.fill(partial, slopes, partial.length, 0);
    for (int start = from, stop; start < to; start = stop) {
      stop = Math.min(Math.min(to, start + CHUNK), hold(start));
      for (int j = 0; j < slopes; j += DOUBLES.length()) {
        addVector(start, stop, weights, j);
      }
    }
    System.arraycopy(partial, 0, into, at, slopes);
  }

  /** A multiple of the levels' part. */
  void addToLevels(int from, int to, double times, double[] weights, double[] into) {
    for (int i = from; i < to; ) {
      int level = levels[i];
      double sum = 0;
      for (; i < to && levels[i] == level; i++) {
        sum += weights[i];
      }
      into[slopes + level] += times * sum;
    }
  }

  /** Adds a multiple of one sample's row to a vector. */
  void addRow(int sample, double times, double[] into) {
    into[slopes + levels[sample]] += times;
    for (int j = 0, slot = slots[sample]; j < slopes; j++) {
      into[j] += times * design.covariate(slot, j);
    }
  }

  private void addVector(int from, int to, double[] weights, int j) {
    double[] x = rows;
    DoubleVector sum = DoubleVector.fromArray(DOUBLES, partial, j);
    for (int i = from, at = (from - first) * slopes + j; i < to; i++, at += slopes) {
      sum =
          DoubleVector.fromArray(DOUBLES, x, at)
              .fma(DoubleVector.broadcast(DOUBLES, weights[i]), sum);
    }
    sum.intoArray(partial, j);
  }

  /** A sample's linear predictor, to the same bits whether or not its row is held. */
  double predict(int sample, double[] coefficients) {
    if (sample < first || sample >= end) {
      return design.predict(slots[sample], coefficients);
    }
    int at = (sample - first) * slopes;
    double even = coefficients[slopes + levels[sample]];
    double odd = slopes % 2 == 0 ? 0 : coefficients[slopes - 1] * rows[at + slopes - 1];
    for (int j = 0; j + 1 < slopes; j += 2) {
      even = Math.fma(coefficients[j], rows[at + j], even);
      odd = Math.fma(coefficients[j + 1], rows[at + j + 1], odd);
    }
    return even + odd;
  }
}
