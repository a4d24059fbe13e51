package roost.cohort;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The size and make-up of a cohort. Every batch of samples covers every variant once.
 *
 * @param bytes about how much is stored
 * @param mixed whether half the stored bytes are bgzip, rather than all plain
 * @param missing the share of calls that are missing
 */
public record Shape(
    String name,
    long bytes,
    int files,
    int samples,
    int smallestBatch,
    int largestBatch,
    int covariates,
    double missing,
    boolean mixed) {
  static final String PHENOTYPE = "PHENO1";

  public static Shape named(String name) {
    return switch (name) {
      case "demo" -> new Shape(name, 100_000_000, 500, 4_000, 100, 1_000, 4, 0.02, true);
      case "small" -> new Shape(name, 4_000_000_000L, 20_000, 10_000, 100, 2_000, 0, 0.01, false);
      case "many" -> new Shape(name, 12L << 30, 150_000, 10_000, 100, 2_000, 0, 0.01, false);
      case "night" -> new Shape(name, 4L << 30, 10_000, 20_000, 100, 2_000, 10, 0.02, true);
      // Only the bytes are scaled down, so a file holds a few variants of a few samples.
      case "full" -> new Shape(name, 12L << 30, 30_000_000, 2_000, 10, 30, 2, 0.02, false);
      default ->
          throw new IllegalArgumentException(
              "'" + name + "' is not a shape: use demo, small, many, night or full");
    };
  }

  public Shape sized(long bytes, int files, int samples) {
    if (bytes < 1 || files < 1 || samples < 10) {
      throw new IllegalArgumentException("A cohort needs some bytes, a file and 10 samples");
    }
    return new Shape(
        name, bytes, files, samples, smallestBatch, largestBatch, covariates, missing, mixed);
  }

  /**
   * Whether neighbouring files hold variants that lie far apart. A run of tiny files then feeds as
   * many reducers as a task of large files would.
   */
  boolean scattered() {
    return name.equals("full");
  }

  /** The options of the scan whose answer {@link ScanChecker} knows. */
  public List<String> scanArguments() {
    String phenotype = "--pheno-name=" + PHENOTYPE;
    return covariates == 0
        ? List.of(phenotype)
        : List.of(phenotype, "--covar-name=" + String.join(",", covariateNames()));
  }

  List<String> covariateNames() {
    return IntStream.rangeClosed(1, covariates).mapToObj(i -> "COV" + i).toList();
  }
}
