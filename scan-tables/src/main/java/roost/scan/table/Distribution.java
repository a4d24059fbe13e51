package roost.scan.table;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.numbers.gamma.InverseErfc;

/** Judges and mends the shape of a linear phenotype's values. */
public final class Distribution {
  /** See journal/skewed-phenotypes.md. */
  private static final double MOST_SKEWNESS = 1;

  private static final double MOST_KURTOSIS = 3;

  /** Half as much of either doubles the false hits, and counts once chance can't explain it. */
  private static final double STANDARD_ERRORS = 3;

  /** Fewer values say too little about their shape. */
  private static final int LEAST_VALUES = 30;

  /** Rounding hides the library's last bit, which may depend on the processor, and saves room. */
  private static final double QUANTILE_SCALE = 1e8;

  private Distribution() {}

  /** The normal quantile of each value's rank. Ties share their mean rank. */
  public static double[] rankNormal(double[] values) {
    double[] distinct = values.clone();
    Arrays.sort(distinct);
    double[] quantiles = new double[values.length];
    int count = 0;
    for (int from = 0, to = 0; from < values.length; from = to) {
      while (to < values.length && distinct[to] == distinct[from]) {
        to++;
      }
      double quantile = -Math.sqrt(2) * InverseErfc.value(((double) from + to) / values.length);
      quantiles[count] = Math.rint(quantile * QUANTILE_SCALE) / QUANTILE_SCALE;
      distinct[count++] = distinct[from];
    }
    double[] ranked = new double[values.length];
    for (int i = 0; i < values.length; i++) {
      ranked[i] = quantiles[Arrays.binarySearch(distinct, 0, count, values[i])];
    }
    return ranked;
  }

  private static boolean exceeds(double found, double most, double variance) {
    return found > Math.min(most, most / 2 + STANDARD_ERRORS * Math.sqrt(variance));
  }

  /** A line for the summary, if the values are too far from normal. */
  static Optional<String> note(double[] values, boolean ranked, boolean studentP) {
    if (values.length < LEAST_VALUES) {
      return Optional.empty();
    }
    double mean = Arrays.stream(values).sum() / values.length;
    double squares = Arrays.stream(values).map(value -> (value - mean) * (value - mean)).sum();
    double scale = Math.sqrt(values.length / squares);
    double cubes = 0;
    double fourths = 0;
    for (double value : values) {
      double z = (value - mean) * scale;
      cubes += z * z * z;
      fourths += z * z * z * z;
    }
    double skewness = cubes / values.length;
    double kurtosis = fourths / values.length - 3;
    if (!(exceeds(Math.abs(skewness), MOST_SKEWNESS, 6.0 / values.length)
        || exceeds(kurtosis, MOST_KURTOSIS, 24.0 / values.length))) {
      return Optional.empty();
    }
    String figures =
        String.format(Locale.ROOT, "skewness %.1f, excess kurtosis %.1f", skewness, kurtosis);
    if (studentP) {
      return Optional.of(
          "Warning: it is too skewed or long-tailed for Student's P to hold at rare variants (%s). Leave out --student-p"
              .formatted(figures));
    }
    return Optional.of(
        "It is skewed or long-tailed (%s), which P allows for. %s"
            .formatted(
                figures,
                ranked
                    ? "Its ties keep it so, and it may have more power as case/control"
                    : "--rank-normal may add power"));
  }
}
