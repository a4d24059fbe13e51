package roost.scan.added;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.scan.stats.Equations;
import roost.scan.stats.LinearFit;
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

  final int samples;

  final Part ofAdded;
  final Part ofHeritable;

  private final int slopes;

  Projection(RawCovariates covariates, Added added, int[] slots, double[] weights) {
    design = covariates.design();
    slopes = design.layout().slopes();
    this.added = added;
    samples = slots.length;
    double[] sums = Layout.allocate(design.layout().sampleSums());
    new NarrowSums(design).sumWeights(slots, weights, sums);
    equations = new Equations(design);
    equations.factorDirect(sums);
    weight = Arrays.stream(weights).sum();
    ofEveryone = productsOf(slots, weights);
    ofAdded = new Part(added.all());
    ofHeritable = new Part(added.heritable());
    double[] constant = whitened(slots, weights);
    ofAdded.addOther(constant);
    ofHeritable.addOther(constant);
    for (int column = 0; column < covariates.columns(); column++) {
      double[] values = covariates.column(column).of(slots);
      double mean = Arrays.stream(values).average().orElse(0);
      Arrays.setAll(values, i -> (values[i] - mean) * weights[i]);
      double[] whitened = whitened(slots, values);
      for (Part part : List.of(ofAdded, ofHeritable)) {
        if (!part.places.columns().get(column)) {
          part.addOther(whitened);
        }
      }
    }
  }

  /** What some covariates explain beyond the others. */
  final class Part {
    private final Added.Places places;

    /** The other covariates, whitened and orthonormal. */
    private final List<double[]> others = new ArrayList<>();

    private Part(Added.Places places) {
      this.places = places;
    }

    int columns() {
      return places.columns().cardinality() + (places.levels() ? design.layout().levels() - 1 : 0);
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
      if (!places.levels()) {
        Arrays.fill(left, slopes, left.length, 0);
      }
      others.forEach(other -> Vectors.addScaled(left, -Vectors.dot(other, left), other));
      return left;
    }

    /**
     * By how much more what they explain of a vector varies among all samples than by the weights.
     * A disease's weights favour middling risks, which hides some of what covariates share.
     */
    double stretchOf(double[] whitened, int[] slots, double[] weights) {
      double[] fitted = new double[slots.length];
      LinearFit.subtractFit(design, equations, beyondOthers(whitened), slots, fitted);
      double mean = Arrays.stream(fitted).average().orElse(0);
      double plain = 0;
      double weighted = 0;
      for (int i = 0; i < fitted.length; i++) {
        plain += (fitted[i] - mean) * (fitted[i] - mean) / fitted.length;
        weighted += weights[i] * fitted[i] * fitted[i] / weight;
      }
      return plain > weighted && weighted > 0 ? plain / weighted : 1;
    }

    /** The length of what they explain of a vector. */
    double lengthOf(double[] whitened) {
      double[] left = beyondOthers(whitened);
      return columns() == 0 ? 0 : Math.sqrt(Vectors.dot(left, left));
    }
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
