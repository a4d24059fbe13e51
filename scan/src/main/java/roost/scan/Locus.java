package roost.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.Origin;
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
  record Listing(FileId file, int list, int start, RecordValue.Layout layout, boolean flipped) {
    Listing turnedRound() {
      return new Listing(file, list, start, layout, true);
    }
  }

  /** A file's record of a gVCF's "any other allele". */
  record AnyOther(FileId file, int list, Alleles alleles) {}

  private final SampleLists lists;
  private final NavigableMap<Alleles, List<Listing>> variants = new TreeMap<>();

  /** Records without ALT that start before this position and cover it, by their origin. */
  private final Map<Long, List<Listing>> echoes = new HashMap<>();

  /** The origins of the variants that were written here, and lie further on. */
  private final Set<Long> traces = new HashSet<>();

  /** The batches that wrote such a variant, also if it failed its FILTER. */
  private final Set<Long> batchesWithTraces = new HashSet<>();

  private final Set<AnyOther> failedAnyOthers = new LinkedHashSet<>();
  private final FailedRecords failed = new FailedRecords();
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
    echoes.clear();
    traces.clear();
    batchesWithTraces.clear();
    failedAnyOthers.clear();
    failed.clear();
  }

  void add(Bytes value, FileId file, long headerDigest) {
    long trace = RecordValue.decodeTrace(value, in);
    if (trace != Origin.NONE) {
      traces.add(trace);
    }
    if (trace != Origin.NONE || RecordValue.isFailedTrace(value, in)) {
      batchesWithTraces.add(lists.batch(lists.numberOf(headerDigest)));
      return;
    }
    RecordValue.Failed withheld = RecordValue.decodeFailed(value, in);
    if (withheld != null) {
      int list = lists.numberOf(headerDigest);
      failed.add(withheld, lists.batch(list));
      if (withheld.alleles().isAnyOther()) {
        failedAnyOthers.add(new AnyOther(file, list, withheld.alleles()));
      }
      return;
    }
    RecordValue.Layout layout;
    if (!latest.isEmpty() && startsLike(value, latest.getLast())) {
      layout = latest.getLast().layout();
    } else {
      layout = RecordValue.decode(value, in);
      latest =
          layout.alleles().hasNoAlt() && layout.origin() != Origin.NONE
              ? echoes.computeIfAbsent(layout.origin(), _ -> new ArrayList<>())
              : variants.computeIfAbsent(layout.alleles(), _ -> new ArrayList<>());
    }
    // A repeat's genotypes are never read, and all unplaced variants of a file may be at POS 0.
    boolean repeat =
        !latest.isEmpty() && latest.getLast().file().equals(file) && !layout.alleles().hasNoAlt();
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
    flipped = 0;
    if (variants.size() > 1 || !echoes.isEmpty() || !traces.isEmpty()) {
      flipped = new Joining(variants, failed, lists, this::united).join(echoes, traces);
    }
    return variants;
  }

  /** One record in place of a file's several without ALT. A sample is called if any calls it. */
  private Listing united(List<Listing> records) {
    Listing first = records.getFirst();
    if (records.size() == 1) {
      return first;
    }
    int samples = lists.samples(first.list());
    int[] timesMissing = new int[samples];
    Piece piece = new Piece();
    for (Listing record : records) {
      ByteReader coded = genotypes(record);
      int uncalled = piece.open(coded, samples);
      int[] columns = new int[uncalled];
      piece.listMissing(coded, 0, columns, 0);
      for (int column : columns) {
        timesMissing[column]++;
      }
    }
    Genotypes calls = new Genotypes();
    calls.reset(samples);
    for (int column = 0; column < samples; column++) {
      if (timesMissing[column] == records.size()) {
        calls.setMissing(column);
      }
    }
    int start = stored.length();
    int genotypesAt = first.start() + first.layout().genotypesAt();
    stored.put(Bytes.of(Arrays.copyOfRange(stored.view().array(), first.start(), genotypesAt)));
    new GenotypeEncoder().encode(calls, stored);
    return new Listing(first.file(), first.list(), start, first.layout(), false);
  }

  /**
   * The records, failed or not, whose batch has only a gVCF's "any other allele" here. They say
   * that their samples have REF, and count for no variant. Call it after {@link #join}.
   */
  List<AnyOther> onlyReference() {
    if (failedAnyOthers.isEmpty()
        && (variants.size() < 2 || variants.keySet().stream().noneMatch(Alleles::isAnyOther))) {
      return List.of();
    }
    Set<Long> listing = failed.batchesListingAny();
    listing.addAll(batchesWithTraces);
    List<AnyOther> references = new ArrayList<>(failedAnyOthers);
    for (Map.Entry<Alleles, List<Listing>> variant : variants.entrySet()) {
      for (Listing record : variant.getValue()) {
        if (!variant.getKey().isAnyOther()) {
          listing.add(lists.batch(record.list()));
        } else if (record.layout().alleles().isAnyOther()) {
          references.add(new AnyOther(record.file(), record.list(), record.layout().alleles()));
        }
      }
    }
    references.removeIf(record -> listing.contains(lists.batch(record.list())));
    return references;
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
