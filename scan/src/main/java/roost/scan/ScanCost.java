package roost.scan;

import java.time.Duration;
import roost.api.ReduceCost;
import roost.scan.rows.Account;
import roost.scan.rows.Budget;
import roost.scan.rows.RowFilters;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/** About what a scan's reducer costs, so that its parts are cut into pieces of a useful length. */
final class ScanCost {
  private static final double BIOBANK_SAMPLES = 500_000;

  /** An amount that grows evenly with the samples. */
  private record Amount(double withFew, double inABiobank) {
    double at(int samples) {
      return withFew + (inABiobank - withFew) * samples / BIOBANK_SAMPLES;
    }
  }

  private static final Amount BYTES_PER_VARIANT = new Amount(100, 20_000);
  private static final Amount NANOS_PER_VARIANT = new Amount(3_000, 200_000);
  private static final Amount NANOS_PER_LINEAR_ROW = new Amount(2_000, 25_000);

  /** In a small cohort more rows need a full fit. */
  private static final Amount NANOS_PER_CASE_CONTROL_ROW = new Amount(50_000, 30_000);

  /** Its files, and a first pass over its values. */
  private static final Amount START_NANOS_PER_PHENOTYPE = new Amount(100_000, 3_000_000);

  /** A first pass over the covariates, and what a large cohort's piece costs the other nodes. */
  private static final Amount START_NANOS = new Amount(0, 400_000_000);

  /** With more, a follow-up would leave cores idle. */
  private static final double MOST_START_NANOS = 80_000_000;

  /**
   * Where rare variants are left out, the same bytes give about this share of the rows: most of a
   * genome's variants are rare, and those of arrays and imputation take more bytes. The start is
   * raised for that, so that pieces are long enough. Lowering the rest would have the first pieces
   * divided while they wait for their passes.
   */
  private static final double TESTED_SHARE = 0.25;

  private static final double RARE_COPIES = 5;

  private ScanCost() {}

  static ReduceCost of(Table table, ScanOptions options, Budget budget) {
    int samples = table.rows();
    int phenotypes = table.phenotypes().size();
    double nanos = NANOS_PER_VARIANT.at(samples);
    for (Phenotype phenotype : table.phenotypes()) {
      boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
      nanos += (linear ? NANOS_PER_LINEAR_ROW : NANOS_PER_CASE_CONTROL_ROW).at(samples);
    }
    return new ReduceCost(
        Duration.ofNanos(
            (long)
                (Math.min(START_NANOS.at(samples), MOST_START_NANOS)
                    + phenotypes * START_NANOS_PER_PHENOTYPE.at(samples) / testedShare(options))),
        nanos / BYTES_PER_VARIANT.at(samples),
        options.filesPerPart(phenotypes),
        !Account.holdsAllContigs(table, budget));
  }

  /** Someone waits for a follow-up, so it may as well have too many pieces. */
  private static double testedShare(ScanOptions options) {
    RowFilters filters = options.filters();
    boolean leavesOutRare = filters.minMac() >= RARE_COPIES || filters.minMaf() > 0;
    return leavesOutRare && options.regions().isEmpty() ? TESTED_SHARE : 1;
  }
}
