package roost.scan;

/** The names of the scan's counters. Those of a single phenotype travel in {@link Tally}. */
final class Counters {
  static final String RECORDS = "records";
  static final String HALF_CALLS = "half calls";
  static final String POLYPLOID_CALLS = "calls with ploidy above 2";

  private Counters() {}
}
