package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import roost.scan.table.Covariates.Covariate;

/**
 * Tells ancestry from covariates that the genotypes cause, by the predictions of some separate
 * parts of the genome. Ancestry makes the parts go together, so they do so less once it is allowed
 * for. BMI finds them independent, and they do so more. See journal/added-covariates.md.
 */
final class GenomeParts {
  /** A change of the parts' χ² that chance gives less than once in a million times. */
  private static final double CLEAR = 25;

  /** With more levels a covariate can follow families, so it must show that it is heritable. */
  private static final int FEW_LEVELS = 6;

  /** A smaller share of the squares is only rounding. */
  private static final double NOTHING = 1e-6;

  private final int samples;
  private final List<float[]> parts;

  /** Takes each part's predictions of some samples. */
  GenomeParts(List<float[]> all, int samples) {
    this.samples = samples;
    all.forEach(GenomeParts::centre);
    double total = all.stream().mapToDouble(part -> dot(part, part)).sum();
    parts = all.stream().filter(part -> dot(part, part) > NOTHING * total).toList();
  }

  /** A number's one column, or a column for each level. */
  private static final class Term {
    final String name;
    final int columns;
    final float[] weights;

    /** Empty for a number. */
    private final int[] levels;

    Term(Covariate covariate, int[] rows) {
      name = covariate.name();
      columns = Math.max(1, covariate.levels().size());
      weights = new float[rows.length];
      if (covariate.levels().isEmpty()) {
        levels = new int[0];
        double[] values = covariate.values().get(rows);
        double mean = Arrays.stream(values).average().orElse(0);
        double most = Arrays.stream(values).map(x -> Math.abs(x - mean)).max().orElse(0);
        for (int i = 0; most > 0 && i < values.length; i++) {
          weights[i] = (float) ((values[i] - mean) / most);
        }
      } else {
        levels = covariate.levelsOf(rows);
        Arrays.fill(weights, 1);
      }
    }

    boolean isNumber() {
      return levels.length == 0;
    }

    double[] productsWith(float[] values) {
      if (isNumber()) {
        return new double[] {dot(weights, values)};
      }
      double[] sums = new double[columns];
      for (int i = 0; i < values.length; i++) {
        sums[levels[i]] += values[i];
      }
      return sums;
    }

    double[] slopesOf(double[] products) {
      double[] slopes = productsWith(weights);
      Arrays.setAll(slopes, j -> slopes[j] > 0 ? products[j] / slopes[j] : 0);
      return slopes;
    }

    void subtractFit(float[] values) {
      double[] slopes = slopesOf(productsWith(values));
      for (int i = 0; i < values.length; i++) {
        values[i] -= (float) (weights[i] * slopes[isNumber() ? 0 : levels[i]]);
      }
    }
  }

  /** A term, and what allowing for it would add to the parts' χ². */
  private record Change(Term term, double chiSquare) {}

  /**
   * The names of those that are no ancestry. The clearest ancestry is allowed for first, since BMI
   * differs by ancestry too. This uses the parts up.
   *
   * @param rows the samples' rows, which have every covariate
   */
  List<String> heritableAmong(List<Covariate> covariates, int[] rows) {
    List<Term> terms = new ArrayList<>();
    covariates.forEach(covariate -> terms.add(new Term(covariate, rows)));
    while (true) {
      double[][] products = new double[parts.size()][];
      Arrays.setAll(
          products,
          j -> parts.stream().limit(j + 1).mapToDouble(p -> dot(p, parts.get(j))).toArray());
      double before = chiSquareOf(products);
      List<Change> changes =
          terms.stream()
              .map(term -> new Change(term, chiSquareOf(leftBy(term, products)) - before))
              .sorted(Comparator.comparingDouble(Change::chiSquare))
              .toList();
      if (changes.isEmpty() || !(changes.getFirst().chiSquare < -CLEAR)) {
        return changes.stream()
            .filter(own -> own.chiSquare >= (own.term.columns > FEW_LEVELS ? CLEAR : -CLEAR))
            .map(own -> own.term.name)
            .toList();
      }
      Term ancestry = changes.getFirst().term;
      terms.remove(ancestry);
      parts.forEach(ancestry::subtractFit);
      terms.stream().filter(Term::isNumber).forEach(term -> ancestry.subtractFit(term.weights));
    }
  }

  /** Takes and returns the lower triangle of the parts' products. */
  private double[][] leftBy(Term term, double[][] products) {
    List<double[]> withTerm = parts.stream().map(term::productsWith).toList();
    double[][] left = new double[products.length][];
    for (int j = 0; j < left.length; j++) {
      double[] slopes = term.slopesOf(withTerm.get(j));
      left[j] = products[j].clone();
      for (int k = 0; k <= j; k++) {
        for (int column = 0; column < slopes.length; column++) {
          left[j][k] -= slopes[column] * withTerm.get(k)[column];
        }
      }
    }
    return left;
  }

  /** Against the parts' being independent. */
  private double chiSquareOf(double[][] products) {
    double sum = 0;
    for (int j = 0; j < products.length; j++) {
      for (int k = 0; k < j; k++) {
        sum += products[j][k] * products[j][k] / (products[j][j] * products[k][k]);
      }
    }
    return samples * sum;
  }

  private static void centre(float[] values) {
    double sum = 0;
    for (float value : values) {
      sum += value;
    }
    for (int i = 0; i < values.length; i++) {
      values[i] -= (float) (sum / values.length);
    }
  }

  private static double dot(float[] one, float[] other) {
    double sum = 0;
    for (int i = 0; i < one.length; i++) {
      sum += (double) one[i] * other[i];
    }
    return sum;
  }
}
