package roost.scan.refusals;

import java.util.function.ToLongFunction;
import roost.api.BadInputException;
import roost.scan.join.VariantCount;
import roost.scan.vcf.ReadCount;

/** Refuses a cohort whose files leave a sample out wherever it has no variant. */
public final class VariantSitesOnly {
  /** A few records may be sound and yet have hardly any 0/0, if their REF is rare. */
  private static final int MANY_RECORDS = 100;

  private static final int MOST_CARRIERS_FOR_EACH_REFERENCE = 10;

  private VariantSitesOnly() {}

  /** Judges by the job's counters. */
  public static void refuse(ToLongFunction<String> counters) throws BadInputException {
    ToLongFunction<ReadCount> read = count -> counters.applyAsLong(count.counter());
    long reference = read.applyAsLong(ReadCount.REFERENCE_CALLS);
    long carriers = read.applyAsLong(ReadCount.CARRIER_CALLS);
    long missing = read.applyAsLong(ReadCount.MISSING_CALLS);
    long absent = counters.applyAsLong(VariantCount.ABSENT_FROM_A_BATCH.counter());
    long variants = counters.applyAsLong(VariantCount.VARIANTS.counter());
    // Splitting a record by ALT leaves stray 0/0 calls, as do a caller's rejected candidates.
    // With PR, though, ALT may be the common allele throughout.
    boolean hardlyAny =
        reference * MOST_CARRIERS_FOR_EACH_REFERENCE < carriers
            && (2 * missing > carriers || (2 * absent > variants && absent >= MANY_RECORDS));
    boolean merged = 2 * reference < carriers && missing > carriers + reference;
    boolean onlyStrays =
        (hardlyAny || merged)
            && read.applyAsLong(ReadCount.RECORDS) >= MANY_RECORDS
            && read.applyAsLong(ReadCount.PROVISIONAL_RECORDS) == 0;
    if (onlyStrays || (reference == 0 && carriers > 0 && missing + absent > 0)) {
      throw new BadInputException(
          "The files have gaps and %d calls of carriers, but %s, as when each lists only one person's variants. Samples without a variant would count as missing. First joint-call the samples, then scan again."
              .formatted(
                  carriers, reference == 0 ? "no 0/0 anywhere" : "only " + reference + " of 0/0"));
    }
  }
}
