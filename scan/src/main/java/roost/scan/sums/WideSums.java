package roost.scan.sums;

import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import roost.scan.sums.Products.Rows;

/** Sums for several phenotypes, with vectors across them. */
final class WideSums implements WeightedSums {
  /** The weights of so many samples stay in the first cache between passes. */
  static final int CHUNK = 48;

  private final Design design;
  private final Layout layout;
  private final int width;
  private final Rows rows;
  private final Rows triangles;
  private final Rows weights;
  private final Rows residuals;
  private final double[] copies = new double[CHUNK];

  /** For each vector of the triangle: its row, its first column, and its place. */
  private final int[] parts;

  WideSums(Design design, int width) {
    this.design = design;
    this.width = width;
    layout = design.layout();
    rows = new Rows(design.rows, CHUNK);
    triangles = Rows.packed(CHUNK, layout.triangleStride() + LANES);
    weights = Rows.packed(CHUNK, width);
    residuals = new Rows(new double[0], CHUNK);
    IntStream.Builder vectors = IntStream.builder();
    for (int a = 0; a < layout.slopes(); a++) {
      for (int b = 0; b <= a; b += LANES) {
        vectors.add(a).add(b).add(a * (a + 1) / 2 + b);
      }
    }
    parts = vectors.build().toArray();
  }

  @Override
  public void addSamples(Panel panel, Listed samples, double[] sums) {
    int[] slots = samples.slots();
    int columns = layout.columns();
    residuals.values = panel.residuals();
    for (int from = samples.from(); from < samples.to(); from += CHUNK) {
      int count = Math.min(CHUNK, samples.to() - from);
      rows.pick(slots, from, count, columns);
      residuals.pick(slots, from, count, width);
      rows.prefetch(count, columns);
      residuals.prefetch(count, width);
      for (int lane = 0; lane < width; lane += LANES) {
        gatherSamples(panel.linear(), lane, count, sums);
      }
      for (int i = 0, end; i < count; i = end) {
        end = design.endOfLevel(slots, from + i, from + count) - from;
        int level = design.level(slots[from + i]);
        Products.addOuter(
            rows, columns, weights, width, i, end, sums, layout.weights(level) * width);
        Products.addOuter(
            rows, columns, residuals, width, i, end, sums, layout.residuals(level) * width);
      }
      for (int i = 0; i < count; i++) {
        multiplyCovariates(rows.starts[i] + 1, triangles.starts[i]);
      }
      Products.addOuter(
          triangles,
          layout.triangleStride(),
          weights,
          width,
          0,
          count,
          sums,
          Layout.TRIANGLE * width);
    }
  }

  /** A vector may run past its row of the triangle, where the next row then overwrites it. */
  private void multiplyCovariates(int from, int to) {
    double[] x = rows.values;
    double[] products = triangles.values;
    for (int part = 0; part < parts.length; part += 3) {
      load(x, from + parts[part + 1])
          .mul(DoubleVector.broadcast(DOUBLES, x[from + parts[part]]))
          .intoArray(products, to + parts[part + 2]);
    }
  }

  private void gatherSamples(boolean linear, int lane, int count, double[] sums) {
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector usable = load(sums, Layout.COUNT * width + lane);
    DoubleVector squares = load(sums, Layout.OUTCOME * width + lane);
    DoubleVector cases = squares;
    for (int i = 0; i < count; i++) {
      DoubleVector r = load(residuals.values, residuals.starts[i] + lane);
      DoubleVector has = one.blend(zero, r.compare(VectorOperators.EQ, zero));
      usable = usable.add(has);
      squares = r.fma(r, squares);
      cases = cases.add(zero.blend(one, r.compare(VectorOperators.GT, zero)));
      if (linear) {
        has.intoArray(weights.values, weights.starts[i] + lane);
      } else {
        r.abs().mul(one.sub(r.abs())).intoArray(weights.values, weights.starts[i] + lane);
      }
    }
    usable.intoArray(sums, Layout.COUNT * width + lane);
    if (linear) {
      squares.intoArray(sums, Layout.OUTCOME * width + lane);
    } else {
      cases.intoArray(sums, Layout.OUTCOME * width + lane);
    }
  }

  @Override
  public void addCarriers(Panel panel, Listed carriers, int from, int to, double[] sums, int at) {
    int[] slots = carriers.slots();
    residuals.values = panel.residuals();
    for (int start = from, end; start < to; start = end) {
      end = design.endOfLevel(slots, start, Math.min(to, start + CHUNK));
      int count = end - start;
      rows.pick(slots, start, count, layout.columns());
      residuals.pick(slots, start, count, width);
      for (int i = 0; i < count; i++) {
        copies[i] = carriers.units()[start + i];
      }
      for (int lane = 0; lane < width; lane += LANES) {
        if (panel.linear()) {
          gatherLinearCarriers(lane, count, sums, at + lane);
        } else {
          gatherCaseControlCarriers(lane, count, sums, at + lane);
        }
      }
      int first = at + layout.carriers(design.level(slots[start])) * width;
      Products.addOuter(rows, layout.columns(), weights, width, 0, count, sums, first);
    }
  }

  private void gatherLinearCarriers(int lane, int count, double[] sums, int at) {
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector total = load(sums, at + Layout.COPIES * width);
    DoubleVector score = load(sums, at + Layout.SCORE * width);
    DoubleVector squares = load(sums, at + Layout.SQUARES * width);
    for (int i = 0; i < count; i++) {
      DoubleVector g = DoubleVector.broadcast(DOUBLES, copies[i]);
      DoubleVector r = load(residuals.values, residuals.starts[i] + lane);
      DoubleVector usable = g.blend(zero, r.compare(VectorOperators.EQ, zero));
      total = total.add(usable);
      score = g.fma(r, score);
      squares = g.fma(usable, squares);
      usable.intoArray(weights.values, weights.starts[i] + lane);
    }
    total.intoArray(sums, at + Layout.COPIES * width);
    score.intoArray(sums, at + Layout.SCORE * width);
    squares.intoArray(sums, at + Layout.SQUARES * width);
  }

  private void gatherCaseControlCarriers(int lane, int count, double[] sums, int at) {
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector total = load(sums, at + Layout.COPIES * width);
    DoubleVector score = load(sums, at + Layout.SCORE * width);
    DoubleVector squares = load(sums, at + Layout.SQUARES * width);
    for (int i = 0; i < count; i++) {
      DoubleVector g = DoubleVector.broadcast(DOUBLES, copies[i]);
      DoubleVector r = load(residuals.values, residuals.starts[i] + lane);
      DoubleVector weighted = g.mul(r.abs().mul(one.sub(r.abs())));
      total = total.add(g.blend(zero, r.compare(VectorOperators.EQ, zero)));
      score = g.fma(r, score);
      squares = g.fma(weighted, squares);
      weighted.intoArray(weights.values, weights.starts[i] + lane);
    }
    total.intoArray(sums, at + Layout.COPIES * width);
    score.intoArray(sums, at + Layout.SCORE * width);
    squares.intoArray(sums, at + Layout.SQUARES * width);
  }
}
