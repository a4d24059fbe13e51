package roost.scan.exact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.sums.Layout;

/**
 * One pass of a fit over all samples: the step that it takes first, and the sums that it then
 * makes. A sample has a residual r, a weight w, an adjusted genotype a, and a spread s = xᵀH⁻¹x.
 */
@SuppressWarnings("EnumOrdinal") // They number the places of its arrays.
final class Pass {
  /** The sums that need no covariate. */
  enum Sum {
    /** Σra. */
    SCORE,
    /** Σwa². */
    SQUARES,
    /** Σw(½ − μ)a³. */
    SKEW,
    /** Σw|a|³. */
    CUBES,
    /** Σwa⁴. */
    FOURTHS,
    /** Σw²a⁴. */
    WEIGHTED_FOURTHS,
    /** Σws|a|. */
    LEVERED,
    /** Σ(ws)²|a|. */
    HEAVILY_LEVERED
  }

  /** The largest sizes, among the samples that could have had either outcome. */
  enum Largest {
    MOVE,
    ADJUSTED,
    SPREAD
  }

  /** The vectors Σvx, by their v. */
  enum Product {
    /** r, with the covariates' part of Firth's penalty. */
    GRADIENT,
    /** wa. */
    SHARED,
    /** w(½ − μ)a², which over V is the genotype's part of that penalty. */
    SKEW
  }

  /** A slot, and the weight w²s that Firth's penalty adds to it. */
  record Levered(int slot, double weight) {}

  final FitSamples samples;

  /** First each a loses x times this. */
  final double[] regression;

  /** Then each log odds gains x times this, and a times the effect's step. */
  final double[] step;

  double effectStep;

  /** Whether it only finds the largest move of the step, and changes nothing. */
  boolean isTrial;

  boolean sumsMatrix;

  /** Gives the spreads. Without it, each is the even one. */
  @Nullable Whitener whitener;

  double evenSpread;

  /** They take the place of the even one. */
  DiseaseFit.@Nullable RoughSpreads roughSpreads;

  /** Whether it leaves the spreads in place of the adjusted genotypes. */
  boolean keepsSpreads;

  /** Σwxxᵀ, in the places of {@link Layout}. */
  final double[] matrix;

  /** The samples whose leverage ws is not slight, in order. They are at most 20 for each column. */
  final List<Levered> levered = new ArrayList<>();

  final double[][] products = new double[Product.values().length][];
  final double[] sums = new double[Sum.values().length];
  final double[] largest = new double[Largest.values().length];

  Pass(FitSamples samples) {
    this.samples = samples;
    Tiles tiles = samples.tiles;
    regression = tiles.newVector();
    step = tiles.newVector();
    matrix = Layout.allocate(tiles.design.layout().sampleSums());
    Arrays.setAll(products, _ -> tiles.newVector());
  }

  void clearSums() {
    Arrays.fill(matrix, 0);
    levered.clear();
    Arrays.fill(sums, 0);
    Arrays.fill(largest, 0);
    for (double[] product : products) {
      Arrays.fill(product, 0);
    }
  }

  double get(Sum sum) {
    return sums[sum.ordinal()];
  }

  double get(Largest size) {
    return largest[size.ordinal()];
  }

  double[] get(Product product) {
    return products[product.ordinal()];
  }
}
