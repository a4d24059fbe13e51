package roost.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.RecordValue;
import roost.scan.shuffle.VariantId;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Puts the records at one position together into variants. It is reused for the next position. */
final class Locus {
  /**
   * One file's share of a variant.
   *
   * @param start where its value is stored
   * @param flipped whether its REF is the variant's ALT
   */
  record Listing(FileId file, int list, int start, RecordValue.Layout layout, boolean flipped) {}

  private final SampleLists lists;
  private final NavigableMap<Alleles, List<Listing>> variants = new TreeMap<>();
  private final ByteWriter stored = new ByteWriter();
  private final ByteReader in = new ByteReader();
  private ByteWriter smallestId = new ByteWriter();
  private ByteWriter id = new ByteWriter();

  /** Those of the variant to which the last record was added. The next is mostly of it too. */
  private List<Listing> latest = List.of();

  private int flipped;

  Locus(SampleLists lists) {
    this.lists = lists;
  }

  void clear() {
    variants.clear();
    stored.clear();
    latest = List.of();
    flipped = 0;
  }

  void add(Bytes value, FileId file, long headerDigest) {
    RecordValue.Layout layout;
    if (!latest.isEmpty() && startsLike(value, latest.getLast())) {
      layout = latest.getLast().layout();
    } else {
      layout = RecordValue.decode(value, in);
      latest = variants.computeIfAbsent(layout.alleles(), _ -> new ArrayList<>());
    }
    // A repeat's genotypes are never read, and all unplaced variants of a file may be at POS 0.
    boolean repeat = !latest.isEmpty() && latest.getLast().file().equals(file);
    latest.add(new Listing(file, lists.numberOf(headerDigest), stored.length(), layout, false));
    stored.put(value.array(), value.offset(), repeat ? layout.turnedAt() : value.length());
  }

  /** Whether all that comes before the genotypes is the same. */
  private boolean startsLike(Bytes value, Listing other) {
    int length = other.layout().turnedAt();
    return value.length() >= length
        && Arrays.equals(
            value.array(),
            value.offset(),
            value.offset() + length,
            stored.view().array(),
            other.start(),
            other.start() + length);
  }

  /** The variants in output order, each with the records that count for it. Call it once. */
  NavigableMap<Alleles, List<Listing>> join() {
    if (variants.size() > 1) {
      for (Alleles alleles : List.copyOf(variants.keySet())) {
        turnRoundIfSwapped(alleles);
      }
      for (Alleles alleles : List.copyOf(variants.keySet())) {
        if (alleles.hasNoAlt()) {
          shareOut(alleles);
        }
      }
    }
    return variants;
  }

  /**
   * Provisional records join the opposite variant if another batch vouches for it, and none for
   * theirs.
   */
  private void turnRoundIfSwapped(Alleles alleles) {
    List<Listing> own = variants.getOrDefault(alleles, List.of());
    List<Listing> opposite = variants.get(alleles.turnedRound());
    if (opposite == null || !vouchingBatches(own).isEmpty()) {
      return;
    }
    Set<Long> vouching = vouchingBatches(opposite);
    List<Listing> staying = new ArrayList<>();
    for (Listing listing : own) {
      if (vouching.size() > (vouching.contains(lists.batch(listing.list())) ? 1 : 0)) {
        opposite.add(
            new Listing(listing.file(), listing.list(), listing.start(), listing.layout(), true));
        flipped++;
      } else {
        staying.add(listing);
      }
    }
    variants.compute(alleles, (_, _) -> staying.isEmpty() ? null : staying);
  }

  private Set<Long> vouchingBatches(List<Listing> listings) {
    Set<Long> batches = new HashSet<>();
    for (Listing listing : listings) {
      if (!listing.layout().provisional()) {
        batches.add(lists.batch(listing.list()));
      }
    }
    return batches;
  }

  /** Records with no ALT count for each variant with their REF that their batch doesn't list. */
  private void shareOut(Alleles noAlt) {
    List<Listing> references = variants.getOrDefault(noAlt, List.of());
    boolean hasVariant = false;
    for (Map.Entry<Alleles, List<Listing>> variant : variants.entrySet()) {
      if (variant.getKey().ref().equals(noAlt.ref()) && !variant.getKey().hasNoAlt()) {
        hasVariant = true;
        Set<Long> listed = new HashSet<>();
        variant.getValue().forEach(listing -> listed.add(lists.batch(listing.list())));
        for (Listing reference : references) {
          if (!listed.contains(lists.batch(reference.list()))) {
            variant.getValue().add(reference);
          }
        }
      }
    }
    if (hasVariant) {
      variants.remove(noAlt);
    }
  }

  /** How many records {@link #join} turned round. */
  int flipped() {
    return flipped;
  }

  /** Whether the joined variants differ in the base at this position. N agrees with any. */
  boolean disagreesOnRef() {
    return variants.size() > 1
        && variants.keySet().stream()
                .map(alleles -> alleles.ref().charAt(0))
                .filter(base -> base != 'N')
                .distinct()
                .count()
            > 1;
  }

  /** Valid until the next call. */
  ByteReader genotypes(Listing listing) {
    RecordValue.Layout layout = listing.layout();
    int at = listing.start() + (listing.flipped() ? layout.turnedAt() : layout.genotypesAt());
    return in.open(stored.view().array(), at);
  }

  /** Prints the bytewise smallest ID other than a dot, if there is one. */
  void printId(List<Listing> listings, ByteWriter out) {
    byte[] bytes = stored.view().array();
    smallestId.clear();
    RecordValue.Layout last = null;
    for (Listing listing : listings) {
      if (!isSame(listing.layout(), last)) {
        last = listing.layout();
        VariantId.print(bytes, listing.start() + last.idAt(), id.clear());
        keepIdIfSmaller();
      }
    }
    if (smallestId.length() == 0) {
      out.put('.');
    } else {
      out.put(smallestId.view());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Records share a layout only if they share their ID.
  private static boolean isSame(RecordValue.Layout layout, RecordValue.@Nullable Layout other) {
    return layout == other;
  }

  private void keepIdIfSmaller() {
    if (id.length() > 0
        && (smallestId.length() == 0
            || Arrays.compareUnsigned(
                    id.view().array(),
                    0,
                    id.length(),
                    smallestId.view().array(),
                    0,
                    smallestId.length())
                < 0)) {
      ByteWriter spare = smallestId;
      smallestId = id;
      id = spare;
    }
  }
}
