package roost.scan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.api.Reducer;
import roost.api.TaskContext;
import roost.scan.join.Gap;
import roost.scan.join.Locus;
import roost.scan.join.Locus.Listing;
import roost.scan.join.RecordsById;
import roost.scan.join.SharedDosages;
import roost.scan.join.Spellings;
import roost.scan.join.VariantCount;
import roost.scan.ploidy.Ploidy;
import roost.scan.ploidy.WomenOnY;
import roost.scan.ploidy.Zone;
import roost.scan.refusals.Conflicts;
import roost.scan.rows.Budget;
import roost.scan.rows.ChosenVariants;
import roost.scan.rows.NamedVariant;
import roost.scan.rows.NamedVariant.State;
import roost.scan.rows.RowWriter;
import roost.scan.rows.SampleClasses;
import roost.scan.rows.Study;
import roost.scan.rows.VariantSink;
import roost.scan.rows.WholeCalls;
import roost.scan.selection.ListedVariants;
import roost.scan.selection.MatchedNames;
import roost.scan.selection.Name;
import roost.scan.selection.Regions;
import roost.scan.selection.VariantIdentity;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.LocusKey;
import roost.scan.shuffle.RecordValue;
import roost.scan.table.Predictions;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Contigs;
import roost.scan.text.Counts;
import roost.scan.text.Names;
import roost.scan.text.Place;
import roost.scan.vcf.Variant;

/** Joins each position's records into variants, checks them, and hands them on. */
final class ScanReducer implements Reducer<Bytes, Bytes>, AutoCloseable {
  /** One position's values. */
  @FunctionalInterface
  interface Records {
    void giveTo(Taker taker) throws IOException;
  }

  /** Takes a value, with its file and the digest of that file's header. */
  @FunctionalInterface
  interface Taker {
    void take(Bytes value, FileId file, long label) throws IOException;
  }

  private final TaskContext context;
  private final Table table;
  private final SampleClasses classes;
  private final Regions regions;
  private final boolean predicted;
  private final boolean useDosages;
  private final SharedDosages sharedDosages = new SharedDosages();
  private final @Nullable ListedVariants extracted;
  private final MatchedNames matchedNames = new MatchedNames();
  private final Locus locus;

  /** For the records of one ID, where that is part of their identity. */
  private final Locus locusOfId;

  private final VariantSink rows;
  private final Overlaps overlaps;
  private final Conflicts conflicts;
  private final SampleLists lists;
  private final Counts<VariantCount> counts = new Counts<>(VariantCount.class);
  private final ByteWriter site = new ByteWriter();
  private final WomenOnY womenOnY = new WomenOnY();
  private Ploidy ploidy = Ploidy.AUTOSOMAL;
  private boolean weighsEvidence = true;

  /**
   * @param classes of the samples that may not have a variant in two files
   */
  ScanReducer(
      TaskContext context,
      ScanOptions options,
      MatchedTable matched,
      SampleClasses classes,
      VariantSink rows)
      throws IOException {
    this.context = context;
    this.classes = classes;
    this.rows = rows;
    table = matched.table();
    regions = new Regions(options.regions());
    useDosages = options.decoding().useDosages();
    predicted = options.table().predictions() != null;
    extracted = options.readListedVariants(context);
    lists = matched.lists();
    conflicts = new Conflicts(context.tasks());
    locus = new Locus(lists, name -> rows instanceof ChosenVariants chosen && chosen.asksFor(name));
    locusOfId = new Locus(lists);
    overlaps = new Overlaps(classes, lists.rows());
  }

  /** One that tests each variant, and writes its rows. */
  static ScanReducer testing(TaskContext context, ScanOptions options) throws IOException {
    context.reserve(MatchedTable.account(context, options).least());
    MatchedTable matched = MatchedTable.of(context, options);
    Table table = matched.table();
    List<int[]> lists = matched.lists().rows();
    SampleClasses classes =
        context.shared(SampleClasses.class, () -> new SampleClasses(lists, usableRows(table)));
    Study study =
        context.shared(Study.class, () -> Study.build(table, lists, Budget.of(context), context));
    RowWriter rows =
        new RowWriter(study, options.filters(), options.content(), options.format(), context);
    return new ScanReducer(context, options, matched, classes, rows);
  }

  static BitSet usableRows(Table table) {
    BitSet usable = new BitSet();
    table.phenotypes().forEach(phenotype -> usable.or(phenotype.usable()));
    return usable;
  }

  @Override
  public void reduce(Bytes key, Iterable<Bytes> values) throws IOException {
    join(
        key,
        taker -> {
          for (Bytes value : values) {
            taker.take(value, context.source(), context.label());
          }
        });
  }

  /** For a caller whose choice of records is no fair sample of how the batches fit together. */
  void ignoreEvidence() {
    weighsEvidence = false;
  }

  void join(Bytes key, Records records) throws IOException {
    locus.clear();
    try (RecordsById byId = new RecordsById(context::workFolder)) {
      records.giveTo(
          (value, file, label) -> {
            if (RecordValue.isKnownById(value)) {
              byId.add(value, file, label);
            } else {
              locus.add(value, file, label);
            }
          });
      if (weighsEvidence) {
        conflicts.evidence().compare(key, locus, lists);
      }
      if (useDosages) {
        sharedDosages.find(
            locus,
            (file, alleles) ->
                conflicts.addSharedDosages(file, () -> "Variant " + shown(key, alleles)));
      }
      ploidy = new Ploidy(Zone.of(key), lists.sexes());
      rows.setPloidy(ploidy);
      if (regions.contain(key)) {
        testAll(key, byId);
      } else if (classes.count() > 1) {
        var _ = locus.join();
      }
    }
    if (weighsEvidence && classes.count() > 1) {
      conflicts.shifted().add(LocusKey.place(key), locus.knownBase(), gapsAt(key));
    }
  }

  /** The joined indels that some samples lack. */
  private List<Gap> gapsAt(Bytes key) {
    List<Gap> gaps = new ArrayList<>();
    for (Map.Entry<Alleles, List<Listing>> variant : locus.records().entrySet()) {
      if (Gap.isIn(variant.getKey())) {
        BitSet samples = new BitSet();
        boolean provisional = true;
        for (Listing record : variant.getValue()) {
          if (!record.layout().alleles().hasNoAlt()) {
            for (int sampleClass : classes.of(record.list())) {
              samples.set(sampleClass % Gap.CLASSES);
            }
            provisional &= record.layout().provisional();
          }
        }
        if (!samples.isEmpty() && samples.cardinality() < Math.min(classes.count(), Gap.CLASSES)) {
          gaps.add(
              new Gap(
                  key, variant.getKey(), provisional, isTested(key, variant.getKey()), samples));
        }
      }
    }
    return gaps;
  }

  private boolean isTested(Bytes key, Alleles alleles) {
    return regions.contain(key)
        && (extracted == null || extracted.hasAny(namesOf(key, locus, alleles), matchedNames));
  }

  private void testAll(Bytes key, RecordsById byId) throws IOException {
    if (!regions.areEverywhere()) {
      conflicts.evidence().demandStrand(key, locus);
    }
    NavigableMap<Alleles, List<String>> waiting = orderOf(key, byId);
    for (Map.Entry<Alleles, List<Listing>> variant : join(key, locus).entrySet()) {
      if (!waiting.isEmpty()) {
        testById(key, byId, waiting.headMap(variant.getKey()));
      }
      if (weighsEvidence) {
        conflicts.evidence().addJoined(key, variant.getValue(), locus, lists);
      }
      test(key, locus, variant.getKey(), variant.getValue());
    }
    testById(key, byId, waiting);
  }

  /** Each ID's records are joined by themselves: to learn the order of the rows, and for each. */
  private NavigableMap<Alleles, List<String>> orderOf(Bytes key, RecordsById byId)
      throws IOException {
    NavigableMap<Alleles, List<String>> order = new TreeMap<>();
    for (String id : byId.ids()) {
      byId.load(id, locusOfId);
      for (Alleles alleles : join(key, locusOfId).keySet()) {
        order.computeIfAbsent(alleles, _ -> new ArrayList<>()).add(id);
      }
      context.progress();
    }
    return order;
  }

  /** Empties the map. */
  private void testById(Bytes key, RecordsById byId, Map<Alleles, List<String>> due)
      throws IOException {
    for (Map.Entry<Alleles, List<String>> alike : due.entrySet()) {
      for (String id : alike.getValue()) {
        byId.load(id, locusOfId);
        test(key, locusOfId, alike.getKey(), requireNonNull(locusOfId.join().get(alike.getKey())));
        context.progress();
      }
    }
    due.clear();
  }

  /** Joins the records, counts what that did, and returns the variants to test. */
  private Map<Alleles, List<Listing>> join(Bytes key, Locus records) {
    Map<Alleles, List<Listing>> variants = records.join();
    records.count(counts);
    noteGvcfs(key, records, variants.keySet());
    return variants;
  }

  private void test(Bytes key, Locus from, Alleles alleles, List<Listing> listings)
      throws IOException {
    if (extracted != null && !extracted.hasAny(namesOf(key, from, alleles), matchedNames)) {
      counts.add(VariantCount.NOT_EXTRACTED, 1);
      offer(key, from, alleles, listings, State.NOT_EXTRACTED);
      return;
    }
    counts.add(VariantCount.VARIANTS, 1);

    Overlaps.Found found = check(key, from, alleles, listings);
    if (conflicts.isEmpty()) {
      offer(key, from, alleles, found.records(), found.repeated() ? State.REPEATED : State.SOUND);
      write(key, from, alleles, listings, found);
    }
  }

  /** A name of a place means an ordinary variant there before any marker. */
  private List<Name> namesOf(Bytes key, Locus from, Alleles alleles) {
    List<VariantIdentity> neighbours = new ArrayList<>(locus.identities(key).values());
    if (!from.equals(locus)) {
      neighbours.addAll(from.identities(key).values());
    }
    return from.identityOf(key, alleles).namesAmong(neighbours);
  }

  private void offer(Bytes key, Locus from, Alleles alleles, List<Listing> listings, State state)
      throws IOException {
    if (rows instanceof ChosenVariants chosen) {
      chosen.offer(
          new NamedVariant(
              from.identityOf(key, alleles).place(),
              from.identityOf(key, alleles).label(),
              namesOf(key, from, alleles),
              state,
              LocusKey.isHaploid(key),
              (calls, turned) -> addPieces(from, listings, turned, calls)));
    }
  }

  private ByteReader callsOf(Locus from, Listing listing) {
    int list = listing.list();
    return womenOnY.removeFrom(from.genotypes(listing), ploidy, list, lists.samples(list));
  }

  private void addPieces(Locus from, List<Listing> listings, boolean turned, WholeCalls calls) {
    for (Listing listing : listings) {
      Listing read = turned ? listing.turnedRound() : listing;
      calls.add(read.list(), callsOf(from, read), read.flipped());
    }
  }

  /** Notes the samples that two files hold, and counts what else is unusual. */
  private Overlaps.Found check(Bytes key, Locus from, Alleles alleles, List<Listing> listings) {
    List<Listing> records = Spellings.united(listings, from);
    counts.add(VariantCount.SPELLINGS, listings.size() - records.size());
    Overlaps.Found found =
        overlaps.in(
            records,
            from,
            (sampleClass, one, other) ->
                conflicts.addCountedTwice(
                    one,
                    other,
                    () ->
                        "Sample %s has variant %s"
                            .formatted(
                                table.shownId(classes.firstRow(sampleClass)),
                                shown(key, alleles))));
    if (!found.inAll()) {
      counts.add(VariantCount.ABSENT_FROM_A_BATCH, 1);
      counts.add(VariantCount.UNALIGNED_INDELS, alleles.canMoveLeft() ? 1 : 0);
    }
    counts.add(VariantCount.REPEATED, found.repeated() ? 1 : 0);
    counts.add(VariantCount.COPIES, found.copies());
    return found;
  }

  /** A gVCF with a record for each base has no block to be known by. */
  private void noteGvcfs(Bytes key, Locus from, Set<Alleles> variants) {
    for (Locus.AnyOther reference : from.onlyReference()) {
      if (classes.of(reference.list()).length > 0) {
        variants.stream()
            .filter(alleles -> Variant.isBases(Names.bytes(alleles.alt())))
            .findFirst()
            .ifPresent(
                alleles ->
                    conflicts.addGvcf(
                        reference.file(),
                        () ->
                            "Variant %s has only %s"
                                .formatted(shown(key, alleles), reference.alleles())));
      }
    }
  }

  private static String shown(Bytes key, Alleles alleles) {
    return LocusKey.shown(key) + " " + alleles;
  }

  private void write(
      Bytes key, Locus from, Alleles alleles, List<Listing> listings, Overlaps.Found found)
      throws IOException {
    LocusKey.print(key, '\t', site.clear())
        .put('\t')
        .put(Names.bytes(from.idOf(alleles, listings)));
    Bytes alt = Names.bytes(alleles.alt());
    site.put('\t').put(Names.bytes(alleles.ref())).put('\t').put(alt).put('\t').put(alt);
    if (predicted && LocusKey.contig(key) == Contigs.OTHER) {
      Place place = LocusKey.place(key);
      Predictions.refuseIfAutosome(place.other());
      rows.goTo(place.chromosome());
    } else {
      rows.goTo(LocusKey.contig(key));
    }
    boolean provisional = true;
    boolean turned = true;
    for (Listing listing : listings) {
      provisional &= listing.layout().provisional();
      turned &= listing.turned();
    }
    // A marker's alleles only say present or absent, and an unplaced probe has no reference.
    rows.setRefKnown(!provisional && from.equals(locus));
    if (found.repeated()) {
      rows.repeatedVariant(site.view(), alleles.end());
      return;
    }
    for (Listing listing : found.records()) {
      rows.add(listing.list(), callsOf(from, listing), listing.flipped());
      counts.add(VariantCount.FEMALE_CALLS_ON_Y, womenOnY.removed());
    }
    for (Listing listing : listings) {
      if (listing.layout().provisional()) {
        rows.addGuess(listing.list());
      }
    }
    rows.setProvisional(provisional);
    rows.setTurned(turned);
    rows.endVariant(site.view(), alleles.end(), LocusKey.isHaploid(key));
  }

  @Override
  public void finish() throws IOException {
    for (VariantCount count : VariantCount.values()) {
      context.count(count.counter(), counts.get(count));
    }
    ByteWriter note = new ByteWriter();
    conflicts.write(note);
    if (context.isFragment()) {
      matchedNames.writeAllApart(note);
    } else {
      matchedNames.write(note);
    }
    rows.finish(note);
    context.note(note.view().copy());
  }

  @Override
  public void close() {
    rows.close();
  }
}
