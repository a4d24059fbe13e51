package roost.scan.join;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.VariantId;

/**
 * Judges the provisional records of one indel. Turned round, an insertion is a deletion at the same
 * position, so their alleles alone don't say which of the two they are.
 */
final class DoubtfulIndels {
  private final Function<Listing, String> ids;

  /** The batches that have each direction without PR, also in a record that failed its FILTER. */
  private final Set<Long> certain;

  private final Set<Long> certainOfOpposite;

  /** The batches that list both directions, and so show that both exist, even with PR. */
  private final Set<Long> listingBoth;

  private final boolean hasMatch;

  /** The batches of the records that a provisional one would be joined with, by their ID. */
  private final Map<String, Set<Long>> partners = new HashMap<>();

  DoubtfulIndels(
      Alleles indel,
      Map<Alleles, List<Listing>> variants,
      FailedRecords failed,
      Function<Listing, String> ids) {
    this.ids = ids;
    List<Listing> own = variants.getOrDefault(indel, List.of());
    List<Listing> opposite = variants.getOrDefault(indel.turnedRound(), List.of());
    certain = Listing.certainBatches(own);
    certain.addAll(failed.batchesCertainOf(indel));
    certainOfOpposite = Listing.certainBatches(opposite);
    certainOfOpposite.addAll(failed.batchesCertainOf(indel.turnedRound()));
    Set<Long> listingOpposite = opposite.stream().map(Listing::batch).collect(toSet());
    listingBoth =
        own.stream().map(Listing::batch).filter(listingOpposite::contains).collect(toSet());
    List<Listing> matches =
        Stream.concat(own.stream(), opposite.stream()).filter(Listing::isCertain).toList();
    hasMatch = !matches.isEmpty();
    for (Listing partner : hasMatch ? matches : own) {
      partners.computeIfAbsent(ids.apply(partner), _ -> new HashSet<>()).add(partner.batch());
    }
  }

  boolean includes(Listing record) {
    return !record.isCertain()
        && ((record.hasOtherBatchIn(certain) && record.hasOtherBatchIn(certainOfOpposite))
            || record.hasOtherBatchIn(listingBoth)
            || isNamedOtherwise(record));
  }

  /** A match that has the record's ID settles it, whatever other names that variant has. */
  private boolean isNamedOtherwise(Listing record) {
    String id = ids.apply(record);
    boolean differs = false;
    for (Map.Entry<String, Set<Long>> partner : partners.entrySet()) {
      if (record.hasOtherBatchIn(partner.getValue())
          && VariantId.areOfOneKind(id, partner.getKey())) {
        if (!VariantId.shareAName(id, partner.getKey())) {
          differs = true;
        } else if (hasMatch) {
          return false;
        }
      }
    }
    return differs;
  }
}
