package roost.scan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import roost.scan.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.Origin;
import roost.scan.text.Names;

/**
 * Moves one position's records to the variants that they count for, where their alleles differ:
 * provisional records that have REF and ALT swapped, and records without ALT.
 */
final class Joining {
  private final NavigableMap<Alleles, List<Listing>> variants;
  private final NavigableMap<Alleles, List<Listing>> noAlts = new TreeMap<>();
  private final SampleLists lists;
  private final Function<List<Listing>, Listing> unite;
  private int flipped;

  /**
   * @param variants is changed in place
   * @param unite makes one record of those without ALT that one file has
   */
  Joining(
      NavigableMap<Alleles, List<Listing>> variants,
      SampleLists lists,
      Function<List<Listing>, Listing> unite) {
    this.variants = variants;
    this.lists = lists;
    this.unite = unite;
  }

  /** Returns how many records were turned round. For the arguments, see {@link Locus}. */
  int join(Map<Long, List<Listing>> echoes, Set<Long> traces) {
    for (Alleles alleles : variants.keySet().stream().filter(Alleles::hasNoAlt).toList()) {
      noAlts.put(alleles, variants.getOrDefault(alleles, List.of()));
      variants.remove(alleles);
    }
    List.copyOf(variants.keySet()).forEach(this::turnRoundIfSwapped);
    noAlts.forEach((noAlt, records) -> turnRoundIfHomozygous(noAlt, records, traces));

    // Shorter REFs sort first, so a variant takes the record of a batch that fits it best.
    NavigableMap<Alleles, List<Listing>> alone = new TreeMap<>();
    noAlts.forEach(
        (noAlt, records) -> {
          if (!records.isEmpty()
              && !shareOut(noAlt, records)
              && !traces.contains(originOf(noAlt))) {
            alone.put(noAlt, records);
          }
        });
    for (List<Listing> listings : variants.values()) {
      for (long origin : originsOf(listings)) {
        addUnlisted(echoes.getOrDefault(origin, List.of()), listings, false);
      }
    }
    variants.putAll(alone);
    return flipped;
  }

  /**
   * Provisional records join the opposite variant if another batch vouches for it, and none for
   * theirs.
   */
  private void turnRoundIfSwapped(Alleles alleles) {
    if (!vouchingFor(alleles).isEmpty()) {
      return;
    }
    Alleles opposite = alleles.turnedRound();
    List<Listing> own = variants.getOrDefault(alleles, new ArrayList<>());
    for (Listing listing : takeVouchedFor(opposite, own)) {
      variants.computeIfAbsent(opposite, _ -> new ArrayList<>()).add(listing.turnedRound());
      flipped++;
    }
    if (own.isEmpty()) {
      variants.remove(alleles);
    }
  }

  /**
   * PLINK calls the only allele that it has seen REF, though it may be a variant's ALT. But a
   * deletion's ALT is also the reference base, as any SNP without carriers has it.
   */
  private void turnRoundIfHomozygous(Alleles noAlt, List<Listing> records, Set<Long> traces) {
    List<Alleles> opposites =
        variants.keySet().stream()
            .filter(alleles -> alleles.alt().equals(noAlt.ref()))
            .filter(alleles -> !alleles.ref().startsWith(noAlt.ref()))
            .filter(alleles -> !vouchingFor(alleles).isEmpty())
            .toList();
    if (opposites.size() != 1
        || !vouchingAmong(records).isEmpty()
        || traces.contains(originOf(noAlt))
        || variants.keySet().stream()
            .anyMatch(alleles -> hasRefOf(noAlt, alleles) && !vouchingFor(alleles).isEmpty())) {
      return;
    }
    Alleles opposite = opposites.getFirst();
    List<Listing> turning = takeVouchedFor(opposite, records);
    addUnlisted(turning, variants.getOrDefault(opposite, List.of()), true);
    flipped += turning.size();
  }

  /** Removes and returns the records for which a batch other than their own vouches. */
  private List<Listing> takeVouchedFor(Alleles alleles, List<Listing> records) {
    Set<Long> vouching = vouchingFor(alleles);
    Predicate<Listing> byAnother =
        record -> vouching.size() > (vouching.contains(batchOf(record)) ? 1 : 0);
    List<Listing> taken = records.stream().filter(byAnother).toList();
    records.removeIf(byAnother);
    return taken;
  }

  /** A record without ALT vouches for its REF, but one base fits an indel either way round. */
  private Set<Long> vouchingFor(Alleles alleles) {
    Set<Long> batches = vouchingAmong(variants.getOrDefault(alleles, List.of()));
    if (!alleles.alt().startsWith(alleles.ref())) {
      batches.addAll(
          vouchingAmong(noAlts.getOrDefault(Alleles.withNoAlt(alleles.ref()), List.of())));
    }
    return batches;
  }

  private Set<Long> vouchingAmong(List<Listing> listings) {
    Set<Long> batches = new HashSet<>();
    for (Listing listing : listings) {
      if (!listing.layout().provisional()) {
        batches.add(batchOf(listing));
      }
    }
    return batches;
  }

  /**
   * Records without ALT count for each variant that has their REF, or would have it if padded. A
   * REF that is only provisional may be an insertion's ALT, so it is not taken for padded. Returns
   * whether there is such a variant.
   */
  private boolean shareOut(Alleles noAlt, List<Listing> records) {
    boolean certain = !vouchingAmong(records).isEmpty();
    boolean found = false;
    for (Map.Entry<Alleles, List<Listing>> variant : variants.entrySet()) {
      if (hasRefOf(noAlt, variant.getKey())
          || (certain && isPaddedRefOf(noAlt, variant.getKey()))) {
        found = true;
        addUnlisted(records, variant.getValue(), false);
      }
    }
    return found;
  }

  /** Not if it starts with both alleles, and no batch says which of them is REF. */
  private boolean isPaddedRefOf(Alleles noAlt, Alleles variant) {
    return noAlt.ref().startsWith(variant.ref())
        && !(noAlt.ref().startsWith(variant.alt()) && vouchingFor(variant).isEmpty());
  }

  /** Whether a variant has this REF, in shortest form or as one of its records was written. */
  private boolean hasRefOf(Alleles noAlt, Alleles variant) {
    return variant.ref().equals(noAlt.ref())
        || originsOf(variants.getOrDefault(variant, List.of())).contains(originOf(noAlt));
  }

  /** Adds records without ALT to a variant's, if their batch has none there yet. */
  private void addUnlisted(List<Listing> records, List<Listing> variant, boolean turned) {
    Set<Long> listed = variant.stream().map(this::batchOf).collect(toSet());
    records.stream()
        .filter(record -> !listed.contains(batchOf(record)))
        .collect(groupingBy(Listing::file, TreeMap::new, toList()))
        .values()
        .stream()
        .map(unite)
        .forEach(record -> variant.add(turned ? record.turnedRound() : record));
  }

  private static List<Long> originsOf(List<Listing> listings) {
    return listings.stream()
        .filter(listing -> !listing.flipped() && listing.layout().origin() != Origin.NONE)
        .map(listing -> listing.layout().origin())
        .distinct()
        .sorted()
        .toList();
  }

  private static long originOf(Alleles noAlt) {
    return Origin.of(Names.bytes(noAlt.ref()));
  }

  private long batchOf(Listing listing) {
    return lists.batch(listing.list());
  }
}
