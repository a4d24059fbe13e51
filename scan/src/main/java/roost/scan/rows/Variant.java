package roost.scan.rows;

import org.jspecify.annotations.Nullable;
import roost.scan.cells.Site;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;

/**
 * A variant that waits to be tested.
 *
 * @param halved whether g counts half, as on Y and MT
 * @param repeated whether a file has it twice, so that it has no calls
 * @param lacking the slots of people who lack its contig, as women lack Y
 * @param copies if {@code calls} are recoded, those that count copies
 */
@SuppressWarnings("ArrayRecordComponent")
record Variant(
    Site site,
    boolean halved,
    boolean repeated,
    Calls calls,
    @Nullable Haploids haploids,
    long @Nullable [] lacking,
    @Nullable Copies copies) {
  /**
   * @param everyone all slots, which sum a phenotype's units as haploid ones do
   * @param sexes null unless the model must allow for them
   */
  record Copies(Calls calls, Haploids everyone, @Nullable SexesOnX sexes) {
    long bytes() {
      return calls.bytes() + (sexes == null ? 0 : sexes.bytes());
    }
  }

  /** Null unless its rows must allow for them, which their usual model doesn't. */
  @Nullable SexesOnX sexes() {
    return copies == null ? null : copies.sexes();
  }

  /** Takes a phenotype's called samples, and their units of the counted allele. */
  Alleles alleles(Study study, Trait trait, int called, long units) {
    int expected =
        trait.usable()
            - (lacking == null ? 0 : Haploids.countInBoth(lacking, study.usableSlots(trait)));
    Alleles alleles = new Alleles(expected, called, units, calls.countsRef(), halved);
    if (copies != null) {
      return alleles.withAlleleUnits(
          copies.everyone().unitsAmong(study.usableSlots(trait), copies.calls().carriers()),
          copies.calls().countsRef());
    }
    if (haploids == null || halved) {
      return alleles;
    }
    long[] usable = study.usableSlots(trait);
    return alleles.withHaploids(
        haploids.countAmong(usable), haploids.unitsAmong(usable, calls.carriers()));
  }

  /** The heap that it takes in a block. */
  long bytes() {
    return site.cells().length()
        + calls.bytes()
        + (copies == null ? 0 : copies.bytes())
        + (haploids == null ? 0 : haploids.bytes());
  }
}
