package roost.scan.genes;

import roost.scan.sums.Design;

/**
 * The covariates of some samples, side by side, since many phenotypes pass over them. Vectors have
 * the slopes first, and then the levels. It is reused.
 */
final class CarrierRows {
  private static final int AT_ONCE = 4;

  /** Beyond this many values, a gene's rows are read from the design each time. */
  private final long mostValues;

  private final Design design;
  private final int slopes;
  private final int stride;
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
    stride = Math.ceilDiv(slopes, AT_ONCE) * AT_ONCE;
    mostValues = Math.max(stride, bytes / Double.BYTES);
    partial = new double[stride];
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
      int most = (int) Math.min(mostValues / Math.max(1, stride), slots.length);
      first = most == slots.length ? 0 : sample;
      end = Math.min(slots.length, first + most);
      if (rows.length < most * stride) {
        rows = new double[(int) Math.min(mostValues, 2L * most * stride)];
      }
      for (int i = first; i < end; i++) {
        for (int j = 0; j < slopes; j++) {
          rows[(i - first) * stride + j] = design.covariate(slots[i], j);
        }
      }
    }
    return end;
  }

  /** Adds Σwx over some samples in a row to a vector. Each sum runs in their order. */
  void addWeighted(int from, int to, double[] weights, double[] into, int at) {
    System.arraycopy(into, at, partial, 0, slopes);
    for (int start = from, stop; start < to; start = stop) {
      stop = Math.min(to, hold(start));
      for (int j = 0; j < stride; j += AT_ONCE) {
        addFour(start, stop, weights, j);
      }
    }
    System.arraycopy(partial, 0, into, at, slopes);
    for (int i = from; i < to; ) {
      int level = levels[i];
      double sum = into[at + slopes + level];
      for (; i < to && levels[i] == level; i++) {
        sum += weights[i];
      }
      into[at + slopes + level] = sum;
    }
  }

  private void addFour(int from, int to, double[] weights, int j) {
    double[] x = rows;
    double a = partial[j];
    double b = partial[j + 1];
    double c = partial[j + 2];
    double d = partial[j + 3];
    for (int i = from, at = (from - first) * stride + j; i < to; i++, at += stride) {
      double weight = weights[i];
      a += weight * x[at];
      b += weight * x[at + 1];
      c += weight * x[at + 2];
      d += weight * x[at + 3];
    }
    partial[j] = a;
    partial[j + 1] = b;
    partial[j + 2] = c;
    partial[j + 3] = d;
  }

  /** A sample's linear predictor. */
  double predict(int sample, double[] coefficients) {
    hold(sample);
    int at = (sample - first) * stride;
    double even = coefficients[slopes + levels[sample]];
    double odd = slopes % 2 == 0 ? 0 : coefficients[slopes - 1] * rows[at + slopes - 1];
    for (int j = 0; j + 1 < slopes; j += 2) {
      even += coefficients[j] * rows[at + j];
      odd += coefficients[j + 1] * rows[at + j + 1];
    }
    return even + odd;
  }
}
