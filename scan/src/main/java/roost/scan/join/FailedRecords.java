package roost.scan.join;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.RecordValue.Failed;

/** What one position's records still say about its variants, though they failed their FILTER. */
final class FailedRecords {
  private final Map<Alleles, Set<Long>> batches = new HashMap<>();
  private final Map<Alleles, Set<Long>> certain = new HashMap<>();

  void add(Failed failed, long batch) {
    if (!failed.provisional()) {
      certain.computeIfAbsent(failed.alleles(), _ -> new HashSet<>()).add(batch);
    }
    if (failed.alleles().hasNoAlt()) {
      return;
    }
    list(failed.alleles(), batch);
    if (failed.provisional()) {
      list(failed.alleles().turnedRound(), batch);
    }
  }

  private void list(Alleles alleles, long batch) {
    batches.computeIfAbsent(alleles, _ -> new HashSet<>()).add(batch);
  }

  Set<Long> batchesListing(Alleles alleles) {
    return batches.getOrDefault(alleles, Set.of());
  }

  /** The batches that list a variant other than a gVCF's "any other allele". */
  Set<Long> batchesListingAny() {
    Set<Long> all = new HashSet<>();
    batches.forEach((alleles, listing) -> all.addAll(alleles.isAnyOther() ? Set.of() : listing));
    return all;
  }

  /** The alleles of the records that are not provisional. */
  Set<Alleles> certain() {
    return certain.keySet();
  }

  Set<Long> batchesCertainOf(Alleles alleles) {
    return certain.getOrDefault(alleles, Set.of());
  }

  void clear() {
    batches.clear();
    certain.clear();
  }
}
