package roost.scan.sums;

import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Adds samples or carriers to a panel's sums, with each phenotype's own weights. It gathers a few
 * at a time into buffers that stay in the cache, and multiplies those. Not thread-safe.
 */
public final class WeightedSums {
  private static final int CHUNK = 64;

  private final Design design;
  private final Layout layout;
  private final int width;
  private final double[] rows;
  private final double[] triangles;
  private final double[] weights;
  private final double[] residuals;
  private final double[] copies = new double[CHUNK];

  /** For panels of this design and width. */
  public WeightedSums(Design design, int width) {
    this.design = design;
    this.width = width;
    layout = design.layout();
    rows = Layout.allocate(CHUNK * layout.carrierStride());
    triangles = Layout.allocate(CHUNK * layout.triangleStride());
    weights = new double[CHUNK * width];
    residuals = new double[CHUNK * width];
  }

  /** The heap that one takes, beside what is small. */
  public static long bytes(Layout layout) {
    return (long) Double.BYTES * CHUNK * layout.triangleStride();
  }

  public void addSamples(Panel panel, int[] slots, double[] sums) {
    for (int from = 0; from < slots.length; from += CHUNK) {
      int count = Math.min(CHUNK, slots.length - from);
      if (width == 1) {
        gatherSamplesOfOne(panel, slots, from, count, sums);
      } else {
        for (int lane = 0; lane < width; lane += LANES) {
          gatherSamples(panel, lane, slots, from, count, sums);
        }
      }
      multiplySamples(slots, from, count, sums);
    }
  }

  /** For a width of 1, with each listed slot's weight and residual given. Leaves out the counts. */
  public void addSamples(int[] slots, double[] weights, double[] residuals, double[] sums) {
    for (int from = 0; from < slots.length; from += CHUNK) {
      int count = Math.min(CHUNK, slots.length - from);
      System.arraycopy(weights, from, this.weights, 0, count);
      System.arraycopy(residuals, from, this.residuals, 0, count);
      multiplySamples(slots, from, count, sums);
    }
  }

  private void multiplySamples(int[] slots, int from, int count, double[] sums) {
    Features.rows(design, slots, from, count, rows);
    Features.triangles(layout, rows, count, triangles);
    Products.add(
        triangles,
        layout.triangleStride(),
        weights,
        width,
        0,
        count,
        sums,
        Layout.TRIANGLE * width);
    int stride = layout.rowStride();
    for (int i = 0, end; i < count; i = end) {
      end = design.endOfLevel(slots, from + i, from + count) - from;
      int level = design.level(slots[from + i]);
      Products.add(rows, stride, weights, width, i, end, sums, layout.weights(level) * width);
      Products.add(rows, stride, residuals, width, i, end, sums, layout.residuals(level) * width);
    }
  }

  private void gatherSamplesOfOne(Panel panel, int[] slots, int from, int count, double[] sums) {
    double[] values = panel.residuals();
    double outcome = sums[Layout.OUTCOME];
    int usable = 0;
    for (int i = 0; i < count; i++) {
      double r = values[slots[from + i]];
      int has = isNotZero(r);
      usable += has;
      residuals[i] = r;
      weights[i] = panel.linear() ? has : Panel.weight(r);
      outcome = panel.linear() ? Math.fma(r, r, outcome) : outcome + (r > 0 ? 1 : 0);
    }
    sums[Layout.COUNT] += usable;
    sums[Layout.OUTCOME] = outcome;
  }

  private void gatherSamples(
      Panel panel, int lane, int[] slots, int from, int count, double[] sums) {
    double[] values = panel.residuals();
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector usable = load(sums, Layout.COUNT * width + lane);
    DoubleVector squares = load(sums, Layout.OUTCOME * width + lane);
    DoubleVector cases = squares;
    for (int i = 0; i < count; i++) {
      DoubleVector r = load(values, slots[from + i] * width + lane);
      DoubleVector has = one.blend(zero, r.compare(VectorOperators.EQ, zero));
      usable = usable.add(has);
      squares = r.fma(r, squares);
      cases = cases.add(zero.blend(one, r.compare(VectorOperators.GT, zero)));
      r.intoArray(residuals, i * width + lane);
      if (panel.linear()) {
        has.intoArray(weights, i * width + lane);
      } else {
        r.abs().mul(one.sub(r.abs())).intoArray(weights, i * width + lane);
      }
    }
    usable.intoArray(sums, Layout.COUNT * width + lane);
    if (panel.linear()) {
      squares.intoArray(sums, Layout.OUTCOME * width + lane);
    } else {
      cases.intoArray(sums, Layout.OUTCOME * width + lane);
    }
  }

  /** Adds some of a variant's carriers, with g in units, to the sums that start {@code at}. */
  public void addCarriers(Panel panel, Calls calls, int start, int end, double[] sums, int at) {
    int[] slots = calls.carriers();
    int stride = layout.carrierStride();
    for (int from = start; from < end; from += CHUNK) {
      int count = Math.min(CHUNK, end - from);
      for (int i = 0; i < count; i++) {
        copies[i] = calls.units()[from + i];
      }
      if (width == 1) {
        gatherCarriersOfOne(panel, slots, from, count, sums, at);
      } else {
        for (int lane = 0; lane < width; lane += LANES) {
          gatherCarriers(panel, lane, slots, from, count, sums, at);
        }
      }
      Features.carriers(design, slots, from, count, copies, rows);
      for (int i = 0, next; i < count; i = next) {
        next = design.endOfLevel(slots, from + i, from + count) - from;
        int first = layout.carriers(design.level(slots[from + i]));
        Products.add(rows, stride, weights, width, i, next, sums, at + first * width);
      }
    }
  }

  private void gatherCarriersOfOne(
      Panel panel, int[] slots, int from, int count, double[] sums, int at) {
    double[] values = panel.residuals();
    double total = sums[at + Layout.COPIES];
    double score = sums[at + Layout.SCORE];
    for (int i = 0; i < count; i++) {
      double r = values[slots[from + i]];
      double has = isNotZero(r);
      total += copies[i] * has;
      score = Math.fma(copies[i], r, score);
      weights[i] = panel.linear() ? has : Panel.weight(r);
    }
    sums[at + Layout.COPIES] = total;
    sums[at + Layout.SCORE] = score;
  }

  private void gatherCarriers(
      Panel panel, int lane, int[] slots, int from, int count, double[] sums, int at) {
    double[] values = panel.residuals();
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector total = load(sums, at + Layout.COPIES * width + lane);
    DoubleVector score = load(sums, at + Layout.SCORE * width + lane);
    for (int i = 0; i < count; i++) {
      DoubleVector g = DoubleVector.broadcast(DOUBLES, copies[i]);
      DoubleVector r = load(values, slots[from + i] * width + lane);
      DoubleVector has = one.blend(zero, r.compare(VectorOperators.EQ, zero));
      total = g.fma(has, total);
      score = g.fma(r, score);
      if (panel.linear()) {
        has.intoArray(weights, i * width + lane);
      } else {
        r.abs().mul(one.sub(r.abs())).intoArray(weights, i * width + lane);
      }
    }
    total.intoArray(sums, at + Layout.COPIES * width + lane);
    score.intoArray(sums, at + Layout.SCORE * width + lane);
  }

  /** 1 or 0, with no branch. */
  private static int isNotZero(double residual) {
    return (int) (-(Double.doubleToRawLongBits(residual) & Long.MAX_VALUE) >>> 63);
  }
}
