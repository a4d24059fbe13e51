package roost.scan.join;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.selection.VariantIdentity;
import roost.scan.selection.VariantNames;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.Origin;
import roost.scan.shuffle.RecordValue;
import roost.scan.shuffle.VariantId;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Counts;
import roost.scan.text.Names;
import roost.scan.vcf.Unaligned;

/** Puts the records at one position together into variants. It is reused for the next position. */
public final class Locus {
  /**
   * One file's share of a variant.
   *
   * @param start where its value is stored
   * @param turned whether its REF is the variant's ALT
   */
  public record Listing(
      FileId file, int list, long batch, int start, RecordValue.Layout layout, boolean turned) {
    public Listing turnedRound() {
      return new Listing(file, list, batch, start, layout, !turned);
    }

    /** Whether its genotypes count the variant's REF. */
    public boolean flipped() {
      return turned != layout.countsRef();
    }

    /** Whether its REF is the true one, and no guess of PLINK's. */
    boolean isCertain() {
      return !layout.provisional();
    }

    int slot() {
      return (int) (batch % Batches.SLOTS);
    }

    boolean hasOtherBatchIn(Set<Long> batches) {
      return batches.size() > (batches.contains(batch) ? 1 : 0);
    }

    static Set<Long> certainBatches(List<Listing> listings) {
      Set<Long> batches = new HashSet<>();
      listings.stream().filter(Listing::isCertain).forEach(certain -> batches.add(certain.batch));
      return batches;
    }
  }

  /** A file's record of a gVCF's "any other allele". */
  public record AnyOther(FileId file, int list, Alleles alleles) {}

  private final Batches lists;
  private final Predicate<String> askedFor;
  private final NavigableMap<Alleles, List<Listing>> variants = new TreeMap<>();
  private final Map<Alleles, VariantIdentity> identities = new TreeMap<>();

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
  private final Piece counted = new Piece();

  /** Those of the variant to which the last record was added. The next is mostly of it too. */
  private List<Listing> latest = List.of();

  private boolean hasProvisional;
  private @Nullable String sharedId;
  private Joining.Outcome joined = Joining.Outcome.NONE;

  public Locus(Batches lists) {
    this(lists, _ -> false);
  }

  /**
   * @param askedFor whether the user gives a name, in its usual spelling, as that of one variant
   */
  public Locus(Batches lists, Predicate<String> askedFor) {
    this.lists = lists;
    this.askedFor = askedFor;
  }

  boolean isAskedFor(String name) {
    return askedFor.test(VariantNames.usual(name));
  }

  public void clear() {
    variants.clear();
    identities.clear();
    stored.clear();
    latest = List.of();
    echoes.clear();
    traces.clear();
    batchesWithTraces.clear();
    failedAnyOthers.clear();
    failed.clear();
    hasProvisional = false;
    sharedId = null;
  }

  /** Starts on records that all have this ID, as part of their identity. */
  void clearFor(String id) {
    clear();
    sharedId = id;
  }

  public void add(Bytes value, FileId file, long headerDigest) {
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
      hasProvisional |= layout.provisional();
      latest =
          layout.alleles().hasNoAlt() && layout.origin() != Origin.NONE
              ? echoes.computeIfAbsent(layout.origin(), _ -> new ArrayList<>())
              : variants.computeIfAbsent(layout.alleles(), _ -> new ArrayList<>());
    }
    // All of a file's unnamed probes may be at POS 0. Only LoneSamples reads a repeated SNP's
    // calls.
    int list = lists.numberOf(headerDigest);
    boolean repeat =
        !latest.isEmpty()
            && latest.getLast().file().equals(file)
            && layout.alleles().isSnp()
            && lists.samples(list) > 1;
    latest.add(new Listing(file, list, lists.batch(list), stored.length(), layout, false));
    stored.put(value.array(), value.offset(), repeat ? layout.turnedAt() : value.length());
  }

  /** Takes the records of one pair of alleles. A file's repeats may have lost their calls. */
  static List<Listing> withoutRepeats(List<Listing> records) {
    return IntStream.range(0, records.size())
        .filter(i -> i == 0 || !records.get(i).file().equals(records.get(i - 1).file()))
        .mapToObj(records::get)
        .toList();
  }

  boolean hasDosages(Listing record) {
    var _ = counted.open(genotypes(record), samplesOf(record));
    return counted.hasDosages();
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

  /** The records as their files have them, until {@link #join} sorts them into variants. */
  public Map<Alleles, List<Listing>> records() {
    return variants;
  }

  /** The reference's base here, if a record knows it, and else N. */
  public char knownBase() {
    for (Map.Entry<Alleles, List<Listing>> variant : variants.entrySet()) {
      char base = variant.getKey().ref().charAt(0);
      if ("ACGT".indexOf(base) >= 0 && variant.getValue().stream().anyMatch(Listing::isCertain)) {
        return base;
      }
    }
    return 'N';
  }

  boolean hasProvisional() {
    return hasProvisional;
  }

  Frequency frequencyOf(Listing record) {
    return frequencyOf(record, record);
  }

  /** Among the samples that another record of its list calls too. That may be itself. */
  Frequency frequencyOf(Listing record, Listing other) {
    int samples = lists.samples(record.list());
    BitSet uncalled = new BitSet();
    var _ = markUncalled(genotypes(other), samples, uncalled);
    ByteReader coded = genotypes(record);
    char[] units = new char[markUncalled(coded, samples, uncalled)];
    int[] carriers = new int[units.length];
    counted.listCarriers(coded, 0, carriers, units, 0);
    long sum = 0;
    for (int i = 0; i < units.length; i++) {
      sum += uncalled.get(carriers[i]) ? 0 : units[i];
    }
    Frequency found = new Frequency(sum, samples - uncalled.cardinality());
    return record.flipped() ? found.ofOtherAllele() : found;
  }

  /** Whether two records of a variant have one sample in each row, with the same call. */
  public boolean haveSameCalls(Listing one, int[] rows, Listing other, int[] otherRows) {
    return one.batch() == other.batch()
        && Arrays.equals(
            CallsByRow.of(genotypes(one), one.flipped(), rows),
            CallsByRow.of(genotypes(other), other.flipped(), otherRows));
  }

  /** Reads a piece up to its carriers, and returns their number. */
  private int markUncalled(ByteReader coded, int samples, BitSet uncalled) {
    int[] columns = new int[counted.open(coded, samples)];
    int carriers = counted.listMissing(coded, 0, columns, 0);
    Arrays.stream(columns).forEach(uncalled::set);
    return carriers;
  }

  /** The variants in output order, each with the records that count for it. Call it once. */
  public NavigableMap<Alleles, List<Listing>> join() {
    joined = Joining.Outcome.NONE;
    if (variants.size() > 1
        || !echoes.isEmpty()
        || !traces.isEmpty()
        || (hasProvisional && variants.firstKey().isIndel())) {
      joined = new Joining(variants, failed, this).join(echoes, traces);
    }
    return variants;
  }

  /** One record in place of a file's several without ALT. A sample is called if any calls it. */
  Listing united(List<Listing> records) {
    Listing first = records.getFirst();
    if (records.size() == 1) {
      return first;
    }
    int samples = lists.samples(first.list());
    int[] timesMissing = new int[samples];
    Piece piece = new Piece();
    Genotypes calls = new Genotypes();
    calls.reset(samples);
    for (Listing record : records) {
      ByteReader coded = genotypes(record);
      int uncalled = piece.open(coded, samples);
      int[] columns = new int[uncalled];
      piece.listMissing(coded, 0, columns, 0);
      if (piece.isPseudoautosomal()) {
        calls.markPseudoautosomal();
      }
      if (piece.hasHaploids()) {
        long[] haploids = piece.haploidBits(coded);
        for (int word = 0; word < calls.words(); word++) {
          calls.addHaploids(word, haploids[word]);
        }
      }
      for (int column : columns) {
        timesMissing[column]++;
      }
    }
    for (int column = 0; column < samples; column++) {
      if (timesMissing[column] == records.size()) {
        calls.setMissing(column);
      }
    }
    return withCalls(first, calls);
  }

  int samplesOf(Listing record) {
    return lists.samples(record.list());
  }

  /** A record like this one but for its calls. */
  Listing withCalls(Listing first, Genotypes calls) {
    int start = stored.length();
    int genotypesAt = first.start() + first.layout().genotypesAt();
    stored.put(Bytes.of(Arrays.copyOfRange(stored.view().array(), first.start(), genotypesAt)));
    new GenotypeEncoder().encode(calls, stored);
    return new Listing(first.file(), first.list(), first.batch(), start, first.layout(), false);
  }

  /**
   * The records, failed or not, whose batch has only a gVCF's "any other allele" here. They say
   * that their samples have REF, and count for no variant. Call it after {@link #join}.
   */
  public List<AnyOther> onlyReference() {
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

  /** Counts what {@link #join} did and found. */
  public void count(Counts<VariantCount> counts) {
    counts.add(VariantCount.TURNED_ROUND, joined.turnedRound());
    counts.add(VariantCount.DOUBTFUL_INDELS, joined.doubtful());
    counts.add(VariantCount.REF_DISAGREEMENTS, disagreesOnRef() ? 1 : 0);
    if (hasProvisional && variants.size() > 1) {
      long rows = variants.keySet().stream().filter(this::mayBeHalfOfAnIndel).count();
      counts.add(VariantCount.OPPOSITE_INDELS, rows / 2);
    }
  }

  /** Even an equal rsID doesn't show it: a repeat's insertion and deletion share one. */
  private boolean mayBeHalfOfAnIndel(Alleles alleles) {
    return alleles.isIndel()
        && isOnlyProvisional(alleles)
        && isOnlyProvisional(alleles.turnedRound())
        && !batchesOf(alleles).equals(batchesOf(alleles.turnedRound()));
  }

  private Set<Long> batchesOf(Alleles alleles) {
    return variants.getOrDefault(alleles, List.of()).stream().map(Listing::batch).collect(toSet());
  }

  private boolean isOnlyProvisional(Alleles alleles) {
    List<Listing> records = variants.get(alleles);
    return records != null && records.stream().noneMatch(Listing::isCertain);
  }

  /** Whether the joined variants differ in the base at this position. N agrees with any. */
  private boolean disagreesOnRef() {
    return variants.size() > 1
        && variants.keySet().stream()
                .map(alleles -> alleles.ref().charAt(0))
                .filter(base -> base != 'N')
                .distinct()
                .count()
            > 1;
  }

  /** Valid until the next call. */
  public ByteReader genotypes(Listing listing) {
    RecordValue.Layout layout = listing.layout();
    int at = listing.start() + (listing.turned() ? layout.turnedAt() : layout.genotypesAt());
    return in.open(stored.view().array(), at);
  }

  /** The ID that a variant is printed with, as a raw string. */
  public String idOf(Alleles alleles, List<Listing> listings) {
    List<String> ids = ownIds(alleles, listings);
    ids.addAll(borrowedIds(alleles, listings, ids));
    String id = VariantId.NONE;
    for (String other : ids) {
      id = VariantId.preferred(id, other);
    }
    return id;
  }

  /** Those of the variants that {@link #join} gave. */
  public Map<Alleles, VariantIdentity> identities(Bytes key) {
    if (identities.isEmpty()) {
      variants.forEach(
          (alleles, records) -> identities.put(alleles, identity(key, alleles, records)));
    }
    return identities;
  }

  public VariantIdentity identityOf(Bytes key, Alleles alleles) {
    return requireNonNull(identities(key).get(alleles));
  }

  private VariantIdentity identity(Bytes key, Alleles alleles, List<Listing> records) {
    List<String> own = ownIds(alleles, records);
    return new VariantIdentity(
        key,
        alleles,
        sharedId,
        records.stream().noneMatch(Listing::isCertain),
        records.stream().anyMatch(record -> record.layout().origin() != Origin.NONE),
        unalignedForms(records),
        Set.copyOf(own),
        Set.copyOf(borrowedIds(alleles, records, own)));
  }

  private static List<Unaligned> unalignedForms(List<Listing> records) {
    List<Unaligned> forms = new ArrayList<>();
    for (Listing record : records) {
      Unaligned form = record.layout().unaligned();
      if (form != null) {
        forms.add(record.turned() ? form.turnedRound() : form);
      }
    }
    return forms;
  }

  private List<String> ownIds(Alleles alleles, List<Listing> records) {
    return idsOf(records, record -> isOwn(record, alleles));
  }

  private static boolean isOwn(Listing record, Alleles alleles) {
    return record.layout().alleles().hasNoAlt() == alleles.hasNoAlt();
  }

  /** A record without ALT counts for every variant here, but another REF or rsID is another's. */
  private List<String> borrowedIds(Alleles alleles, List<Listing> records, List<String> own) {
    List<String> ids =
        idsOf(records, record -> !isOwn(record, alleles) && hasRefOf(record, alleles, records));
    ids.removeIf(id -> VariantId.listsRsId(id) && own.stream().anyMatch(VariantId::listsRsId));
    return ids;
  }

  /** In shortest form, or as one of the variant's records was written. */
  private static boolean hasRefOf(Listing noAlt, Alleles alleles, List<Listing> records) {
    String ref = noAlt.layout().alleles().ref();
    if (noAlt.turned() || noAlt.layout().origin() != Origin.NONE || ref.equals(alleles.ref())) {
      return true;
    }
    long origin = Origin.of(Names.bytes(ref));
    return records.stream().anyMatch(record -> record.layout().origin() == origin);
  }

  List<String> idsOf(List<Listing> listings, Predicate<Listing> wanted) {
    List<String> ids = new ArrayList<>();
    RecordValue.Layout last = null;
    for (Listing listing : listings) {
      if (!isSame(listing.layout(), last) && wanted.test(listing)) {
        last = listing.layout();
        ids.add(idOf(listing));
      }
    }
    return ids;
  }

  String idOf(Listing listing) {
    int at = listing.start() + listing.layout().idAt();
    return VariantId.decode(in.open(stored.view().array(), at));
  }

  @SuppressWarnings("ReferenceEquality") // Records share a layout only if they share their ID.
  private static boolean isSame(RecordValue.Layout layout, RecordValue.@Nullable Layout other) {
    return layout == other;
  }
}
