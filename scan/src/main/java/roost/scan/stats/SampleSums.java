package roost.scan.stats;

import static roost.scan.stats.GenotypeSums.DOUBLES;
import static roost.scan.stats.Triangles.triangle;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** S = Σzzᵀ over some usable samples, as its lower triangle row by row, with their counts. */
public final class SampleSums {
  /** Few enough that their z stays in the core's cache for all tiles. */
  private static final int ROWS_AT_ONCE = 128;

  /** A tile of the triangle is this high, and one vector wide. */
  private static final int TILE_HEIGHT = 4;

  private final Model model;
  private final double[] lanes = new double[DOUBLES.length()];
  private double[] gathered = {};
  final double[] products;
  private int samples;
  private int cases;

  public SampleSums(Model model) {
    this.model = model;
    products = new double[triangle(model.width())];
  }

  public void clear() {
    Arrays.fill(products, 0);
    samples = 0;
    cases = 0;
  }

  public void add(SampleSums other) {
    for (int i = 0; i < products.length; i++) {
      products[i] += other.products[i];
    }
    samples += other.samples;
    cases += other.cases;
  }

  /** Adds usable rows of the table. Each product is summed in their order, whatever the CPU. */
  public void addRows(int[] rows, int count) {
    if (model.width() == 2 && model.roots == null) {
      addWithoutCovariates(rows, count);
    } else {
      for (int from = 0; from < count; from += ROWS_AT_ONCE) {
        addTiles(rows, from, Math.min(count, from + ROWS_AT_ONCE));
      }
    }
    samples += count;
    for (int i = 0; i < count && model.test() != Model.Test.LINEAR; i++) {
      cases += model.isCase(rows[i]) ? 1 : 0;
    }
  }

  private void addWithoutCovariates(int[] rows, int count) {
    double xy = 0;
    double yy = 0;
    for (int i = 0; i < count; i++) {
      double y = model.outcomes[rows[i]];
      xy += y;
      yy += y * y;
    }
    products[0] += count;
    products[1] += xy;
    products[2] += yy;
  }

  private void addTiles(int[] rows, int from, int to) {
    int width = model.width();
    if (gathered.length == 0) {
      gathered = new double[ROWS_AT_ONCE * width + lanes.length + TILE_HEIGHT];
    }
    for (int i = from; i < to; i++) {
      model.copyRow(rows[i], gathered, (i - from) * width);
    }
    for (int top = 0; top < width; top += TILE_HEIGHT) {
      for (int left = 0; left < Math.min(width, top + TILE_HEIGHT); left += lanes.length) {
        addTile(to - from, top, left);
      }
    }
  }

  private void addTile(int count, int top, int left) {
    double[] z = gathered;
    int width = model.width();
    DoubleVector a = DoubleVector.zero(DOUBLES);
    DoubleVector b = a;
    DoubleVector c = a;
    DoubleVector d = a;
    for (int i = 0; i < count; i++) {
      int at = i * width;
      DoubleVector across = DoubleVector.fromArray(DOUBLES, z, at + left);
      a = a.add(across.mul(z[at + top]));
      b = b.add(across.mul(z[at + top + 1]));
      c = c.add(across.mul(z[at + top + 2]));
      d = d.add(across.mul(z[at + top + 3]));
    }
    a.intoArray(lanes, 0);
    addLanes(top, left);
    b.intoArray(lanes, 0);
    addLanes(top + 1, left);
    c.intoArray(lanes, 0);
    addLanes(top + 2, left);
    d.intoArray(lanes, 0);
    addLanes(top + 3, left);
  }

  /** Keeps the lanes that fall within the triangle. */
  private void addLanes(int row, int left) {
    int count = row < model.width() ? Math.min(lanes.length, row + 1 - left) : 0;
    for (int lane = 0; lane < count; lane++) {
      products[triangle(row) + left + lane] += lanes[lane];
    }
  }

  /** Lets go of the working memory, for sums that are kept long. */
  public void trim() {
    gathered = new double[0];
  }

  public int samples() {
    return samples;
  }

  int cases() {
    return cases;
  }
}
