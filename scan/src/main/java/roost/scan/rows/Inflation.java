package roost.scan.rows;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.numbers.gamma.InverseErf;

/**
 * A phenotype's genomic inflation, λ: the median χ² of its common variants, over that of null ones.
 * It is read from counts in a few bins, which add up to the same in any order.
 *
 * @param rows how many went into it
 */
public record Inflation(double lambda, long rows) {
  /** The upper ends of all bins but the last, as multiples of the null median. */
  private static final double[] EDGES = {0.5, 0.8, 1, 1.2, 1.5, 2, 4};

  static final int BINS = EDGES.length + 1;

  private static final double NULL_MEDIAN = 0.454936423119572;

  /** Rarer variants' statistics move in steps, and their median says nothing. */
  private static final double LEAST_FREQUENCY = 0.01;

  private static final double LEAST_COPIES = 20;
  private static final int LEAST_ROWS = 200;
  private static final double HIGH = 1.1;

  /** Of λ for one independent null row. */
  private static final double STANDARD_ERROR = 2.33;

  static boolean isCommon(Alleles alleles) {
    return alleles.testedFrequency() >= LEAST_FREQUENCY && alleles.minorCount() >= LEAST_COPIES;
  }

  static int binOf(double statistic) {
    double multiple = statistic * statistic * (1 / NULL_MEDIAN);
    int bin = 0;
    for (double edge : EDGES) {
      bin += (int) (Double.doubleToRawLongBits(edge - multiple) >>> 63);
    }
    return bin;
  }

  /** Each edge gives a λ by the share of rows below it. The two around the median are blended. */
  static Optional<Inflation> of(long[] bins) {
    long rows = Arrays.stream(bins).sum();
    if (rows < LEAST_ROWS) {
      return Optional.empty();
    }
    int edge = 0;
    long below = bins[0];
    while (2 * below < rows && edge + 1 < EDGES.length) {
      below += bins[++edge];
    }
    double lambda = lambdaAt(edge, below, rows);
    if (edge > 0 && 2 * below >= rows) {
      double back = (below - rows / 2.0) / bins[edge];
      double before = lambdaAt(edge - 1, below - bins[edge], rows);
      lambda = Math.clamp(lambda + back * (before - lambda), EDGES[edge - 1], EDGES[edge]);
    }
    return Optional.of(new Inflation(lambda, rows));
  }

  private static double lambdaAt(int edge, long below, long rows) {
    double root = InverseErf.value(Math.clamp((double) below, 0.5, rows - 0.5) / rows);
    return EDGES[edge] * NULL_MEDIAN / (2 * root * root);
  }

  /** What to do, if it is higher than chance explains. */
  public Optional<String> warning(boolean adjustedForRelatives) {
    if (lambda <= Math.max(HIGH, 1 + 4 * STANDARD_ERROR / Math.sqrt((double) rows))) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "Warning: the statistics are inflated by %.0f%%, so P may be too small. Add ancestry's principal components and the batch as covariates%s. In a large cohort, many true effects do the same: LDSC's intercept tells which it is",
            100 * (lambda - 1),
            adjustedForRelatives ? "" : ", and for relatives, run roost fit and give --model"));
  }
}
