package roost.scan.added;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.scan.stats.Equations;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.NarrowSums;

/**
 * Weighted regression on all covariates, which also tells what the added ones explain beyond the
 * others. A vector of products has the slopes and then the levels. Immutable.
 */
final class Projection {
  /** A column is redundant if less than this share of its squares is new. */
  private static final double REDUNDANT = 1e-12;

  final Added added;
  final Design design;
  final Equations equations;

  /** Σw and Σwx. */
  final double weight;

  final double[] ofEveryone;

  private final int slopes;

  /** The other covariates, whitened and orthonormal. */
  private final List<double[]> others = new ArrayList<>();

  Projection(RawCovariates covariates, Added added, int[] slots, double[] weights) {
    design = covariates.design();
    slopes = design.layout().slopes();
    this.added = added;
    double[] sums = Layout.allocate(design.layout().sampleSums());
    new NarrowSums(design).sumWeights(slots, weights, sums);
    equations = new Equations(design);
    equations.factorDirect(sums);
    weight = Arrays.stream(weights).sum();
    ofEveryone = productsOf(slots, weights);
    addOther(whitened(slots, weights));
    for (int column = 0; column < covariates.columns(); column++) {
      if (!added.columns().get(column)) {
        double[] values = covariates.column(column).of(slots);
        double mean = Arrays.stream(values).average().orElse(0);
        Arrays.setAll(values, i -> (values[i] - mean) * weights[i]);
        addOther(whitened(slots, values));
      }
    }
  }

  private void addOther(double[] whitened) {
    double before = Vectors.dot(whitened, whitened);
    double[] left = beyondOthers(beyondOthers(whitened));
    double squares = Vectors.dot(left, left);
    if (squares > REDUNDANT * before) {
      others.add(Arrays.stream(left).map(value -> value / Math.sqrt(squares)).toArray());
    }
  }

  private double[] beyondOthers(double[] whitened) {
    double[] left = whitened.clone();
    if (!added.levels()) {
      Arrays.fill(left, slopes, left.length, 0);
    }
    others.forEach(other -> Vectors.addScaled(left, -Vectors.dot(other, left), other));
    return left;
  }

  /** The length of what the added covariates explain of a vector, beyond the others. */
  double lengthOfAdded(double[] whitened) {
    double[] left = beyondOthers(whitened);
    return Math.sqrt(Vectors.dot(left, left));
  }

  /** Takes some slots' values times their weights. */
  double[] whitened(int[] slots, double[] weighted) {
    double[] products = productsOf(slots, weighted);
    equations.whiten(products);
    return products;
  }

  /** Takes slots in order. */
  double[] productsOf(int[] slots, double[] weighted) {
    Layout layout = design.layout();
    double[] sums = Layout.allocate(layout.sampleSums());
    new NarrowSums(design).addResiduals(slots, weighted, sums);
    double[] products = equations.newVector();
    for (int level = 0; level < layout.levels(); level++) {
      int at = layout.residuals(level);
      products[slopes + level] = sums[at];
      for (int j = 0; j < slopes; j++) {
        products[j] += sums[at + 1 + j];
      }
    }
    return products;
  }
}
