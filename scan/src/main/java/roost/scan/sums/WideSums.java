package roost.scan.sums;

import static roost.scan.sums.Packed.STRIP;
import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.FEATURES_AT_ONCE;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/** Sums for several phenotypes, with vectors across them. It takes a strip of them at a time. */
final class WideSums implements WeightedSums {
  private final Design design;
  private final Layout layout;
  private final int width;
  private final Packed rows;
  private final Packed residuals;
  private final Packed weights = new Packed(STRIP);
  private final Packed scaled = new Packed(STRIP);
  private final double[] copies = new double[Packed.ROWS];

  /** Where each row of {@link #triangle} starts, and then where they end. */
  private final int[] starts;

  /** Σwxxᵀ, by sum and lane. Its rows are padded, and its first column is of the level in hand. */
  private final double[] triangle;

  WideSums(Design design, int width) {
    this.design = design;
    this.width = width;
    layout = design.layout();
    rows = new Packed(layout.columns());
    residuals = new Packed(width);
    starts = new int[layout.columns() + 1];
    for (int a = 1; a < starts.length; a++) {
      starts[a] = starts[a - 1] + width * Products.roundUp(a, FEATURES_AT_ONCE);
    }
    triangle = new double[starts[layout.columns()]];
  }

  @Override
  public void sumSamples(Panel panel, Listed samples, double[] sums) {
    int[] slots = samples.slots();
    Arrays.fill(sums, 0, layout.sampleSums() * width, 0);
    Arrays.fill(triangle, 0);
    for (int from = samples.from(), end; from < samples.to(); from = end) {
      end = design.endOfLevel(slots, from, samples.to());
      int level = design.level(slots[from]);
      for (int start = from; start < end; start += Packed.ROWS) {
        int count = Math.min(Packed.ROWS, end - start);
        rows.take(design.rows, layout.columns(), slots, start, count);
        residuals.take(panel.residuals(), width, slots, start, count);
        for (int lane = 0; lane < width; lane += STRIP) {
          addStrip(lane, level, count, sums);
        }
      }
      for (int a = 0; a < layout.columns(); a++) {
        System.arraycopy(triangle, starts[a], sums, (layout.weights(level) + a) * width, width);
        Arrays.fill(triangle, starts[a], starts[a] + width, 0);
      }
    }
    for (int a = 1, to = Layout.TRIANGLE; a < layout.columns(); to += a++) {
      System.arraycopy(triangle, starts[a] + width, sums, to * width, a * width);
    }
  }

  private void addStrip(int lane, int level, int count, double[] sums) {
    weighSamples(lane, count, sums);
    weighSamples(lane + LANES, count, sums);
    int at = layout.residuals(level) * width + lane;
    rows.multiplyAll(layout.columns(), residuals, lane, count, sums, at, width);
    for (int a = 0; a < layout.columns(); a++) {
      scaled.scaleStrip(weights, rows, a, count);
      rows.multiplyAll(a + 1, scaled, 0, count, triangle, starts[a] + lane, width);
    }
  }

  private void weighSamples(int lane, int count, double[] sums) {
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector usable = load(sums, Layout.COUNT * width + lane);
    DoubleVector squares = load(sums, Layout.OUTCOME * width + lane);
    int from = Packed.start(lane);
    int to = lane % STRIP;
    for (int i = 0; i < count * STRIP; i += STRIP) {
      DoubleVector r = load(residuals.values, from + i);
      DoubleVector has = one.blend(zero, r.compare(VectorOperators.EQ, zero));
      usable = usable.add(has);
      squares = r.fma(r, squares);
      has.intoArray(weights.values, to + i);
    }
    usable.intoArray(sums, Layout.COUNT * width + lane);
    squares.intoArray(sums, Layout.OUTCOME * width + lane);
  }

  @Override
  public void addCarriers(Panel panel, Listed carriers, int from, int to, double[] sums, int at) {
    int[] slots = carriers.slots();
    for (int start = from, end; start < to; start = end) {
      end = design.endOfLevel(slots, start, Math.min(to, start + Packed.ROWS));
      int count = end - start;
      rows.take(design.rows, layout.columns(), slots, start, count);
      for (int i = 0; i < count; i++) {
        copies[i] = carriers.units()[start + i];
      }
      int first = at + layout.carriers(design.level(slots[start])) * width;
      for (int strip = 0; strip < width; strip += STRIP) {
        for (int lane = strip; lane < strip + STRIP; lane += LANES) {
          weighCarriers(panel, slots, start, count, lane, sums, at + lane);
        }
        rows.multiplyAll(layout.columns(), weights, 0, count, sums, first + strip, width);
      }
    }
  }

  private void weighCarriers(
      Panel panel, int[] slots, int from, int count, int lane, double[] sums, int at) {
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector total = load(sums, at + Layout.COPIES * width);
    DoubleVector score = load(sums, at + Layout.SCORE * width);
    DoubleVector squares = load(sums, at + Layout.SQUARES * width);
    int to = lane % STRIP;
    for (int i = 0; i < count; i++) {
      DoubleVector g = DoubleVector.broadcast(DOUBLES, copies[i]);
      DoubleVector r = load(panel.residuals(), slots[from + i] * width + lane);
      DoubleVector usable = g.blend(zero, r.compare(VectorOperators.EQ, zero));
      total = total.add(usable);
      score = g.fma(r, score);
      squares = g.fma(usable, squares);
      usable.intoArray(weights.values, to + i * STRIP);
    }
    total.intoArray(sums, at + Layout.COPIES * width);
    score.intoArray(sums, at + Layout.SCORE * width);
    squares.intoArray(sums, at + Layout.SQUARES * width);
  }
}
