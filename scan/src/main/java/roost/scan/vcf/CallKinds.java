package roost.scan.vcf;

import java.util.Set;
import roost.scan.genotype.Genotypes;

/** Looks for a split's first 0/0, and until then for carriers and missing calls. */
final class CallKinds {
  private final Set<Sighting> sightings;

  /** The called samples that have none of the record's ALTs so far. */
  private long[] reference = {};

  CallKinds(Set<Sighting> sightings) {
    this.sightings = sightings;
  }

  /** Takes each ALT of a record in turn, from 1. */
  void look(Genotypes genotypes, int alt, int alts) {
    if (sightings.contains(Sighting.REFERENCE_CALL)) {
      return;
    }
    if (reference.length < genotypes.words()) {
      reference = new long[genotypes.words()];
    }
    for (int word = 0; word < genotypes.words(); word++) {
      long called = genotypes.called(word);
      long carriers = genotypes.above(word, 0.5);
      reference[word] = (alt == 1 ? called : reference[word]) & ~carriers;
      if (alt == alts && reference[word] != 0) {
        sightings.add(Sighting.REFERENCE_CALL);
        return;
      }
      if (carriers != 0) {
        sightings.add(Sighting.CARRIER);
      }
      if (genotypes.missing()[word] != 0) {
        sightings.add(Sighting.MISSING_CALL);
      }
    }
  }
}
