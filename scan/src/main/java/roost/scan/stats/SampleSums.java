package roost.scan.stats;

import java.util.Arrays;

/** S = Σzzᵀ over some usable samples, as its lower triangle row by row, with their counts. */
public final class SampleSums {
  private final Model model;
  final double[] products;
  private int samples;
  private int cases;

  public SampleSums(Model model) {
    this.model = model;
    products = new double[triangle(model.width())];
  }

  /** Where a row of a lower triangle starts. */
  static int triangle(int row) {
    return row * (row + 1) / 2;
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

  /** Adds usable rows of the table, four to a pass over the triangle. */
  public void addRows(int[] rows, int count) {
    double[] z = model.z;
    int width = model.width();
    int next = 0;
    for (; next + 4 <= count; next += 4) {
      int a = rows[next] * width;
      int b = rows[next + 1] * width;
      int c = rows[next + 2] * width;
      int d = rows[next + 3] * width;
      for (int i = 0, at = 0; i < width; at += ++i) {
        double za = z[a + i];
        double zb = z[b + i];
        double zc = z[c + i];
        double zd = z[d + i];
        for (int j = 0; j <= i; j++) {
          products[at + j] += (za * z[a + j] + zb * z[b + j]) + (zc * z[c + j] + zd * z[d + j]);
        }
      }
    }
    for (; next < count; next++) {
      int a = rows[next] * width;
      for (int i = 0, at = 0; i < width; at += ++i) {
        for (int j = 0; j <= i; j++) {
          products[at + j] += z[a + i] * z[a + j];
        }
      }
    }
    samples += count;
    for (int i = 0; i < count && model.test() != Model.Test.LINEAR; i++) {
      cases += model.isCase(rows[i]) ? 1 : 0;
    }
  }

  public int samples() {
    return samples;
  }

  int cases() {
    return cases;
  }
}
