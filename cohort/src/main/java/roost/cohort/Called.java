package roost.cohort;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The samples that have both a phenotype and a call at one variant.
 *
 * @param x 1 and the covariates, for each
 */
@SuppressWarnings("ArrayRecordComponent")
record Called(double[][] x, double[] y, double[] g) {
  static Called of(double[][] design, double[] phenotype, byte[] calls) {
    int[] samples =
        IntStream.range(0, calls.length)
            .filter(i -> calls[i] != Genome.MISSING && !Double.isNaN(phenotype[i]))
            .toArray();
    return new Called(
        Arrays.stream(samples).mapToObj(i -> design[i]).toArray(double[][]::new),
        Arrays.stream(samples).mapToDouble(i -> phenotype[i]).toArray(),
        Arrays.stream(samples).mapToDouble(i -> calls[i]).toArray());
  }

  int size() {
    return y.length;
  }

  int width() {
    return x.length == 0 ? 0 : x[0].length;
  }

  double altCopies() {
    return Arrays.stream(g).sum();
  }

  /** In the table, a case is 2. */
  IntStream cases() {
    return IntStream.range(0, size()).filter(i -> y[i] == 2);
  }

  double minorCopies() {
    return Math.min(altCopies(), 2.0 * size() - altCopies());
  }
}
