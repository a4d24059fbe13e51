package roost.scan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.api.Reducer;
import roost.api.TaskContext;
import roost.scan.join.Locus;
import roost.scan.join.Locus.Listing;
import roost.scan.join.UnplacedProbes;
import roost.scan.join.VariantCount;
import roost.scan.refusals.Conflicts;
import roost.scan.rows.Budget;
import roost.scan.rows.ChosenVariants;
import roost.scan.rows.NamedVariant;
import roost.scan.rows.NamedVariant.State;
import roost.scan.rows.RowWriter;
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
import roost.scan.table.Predictions;
import roost.scan.table.Table;
import roost.scan.text.ByteWriter;
import roost.scan.text.Contigs;
import roost.scan.text.Counts;
import roost.scan.text.Names;
import roost.scan.text.Place;
import roost.scan.vcf.Variant;

/** Joins each position's records into variants, checks them, and hands them on. */
final class ScanReducer implements Reducer<Bytes, Bytes> {
  /** The file in which each list or class was last seen, and in which variant that was. */
  private static final class Seen {
    private final long[] variants;
    private final FileId[] files;

    Seen(int size) {
      variants = new long[size];
      files = new FileId[size];
    }
  }

  private final TaskContext context;
  private final Table table;
  private final SampleClasses classes;
  private final Regions regions;
  private final boolean predicted;
  private final @Nullable ListedVariants extracted;
  private final MatchedNames matchedNames = new MatchedNames();
  private final Locus locus;
  private final VariantSink rows;
  private final Seen listsSeen;
  private final Seen classesSeen;
  private final Conflicts conflicts;
  private final SampleLists lists;
  private final Counts<VariantCount> counts = new Counts<>(VariantCount.class);
  private final ByteWriter site = new ByteWriter();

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
    predicted = options.table().predictions() != null;
    extracted = options.readListedVariants(context);
    lists = matched.lists();
    conflicts = new Conflicts(context.tasks());
    locus = new Locus(lists, name -> rows instanceof ChosenVariants chosen && chosen.asksFor(name));
    listsSeen = new Seen(matched.lists().rows().size());
    classesSeen = new Seen(classes.count());
  }

  /** One that tests each variant, and writes its rows. */
  static ScanReducer testing(TaskContext context, ScanOptions options) throws IOException {
    MatchedTable matched = MatchedTable.of(context, options);
    Table table = matched.table();
    List<int[]> lists = matched.lists().rows();
    SampleClasses classes =
        context.shared(SampleClasses.class, () -> new SampleClasses(lists, usableRows(table)));
    Study study =
        context.shared(Study.class, () -> Study.build(table, lists, Budget.of(context), context));
    RowWriter rows = new RowWriter(study, options.filters(), options.format(), context);
    return new ScanReducer(context, options, matched, classes, rows);
  }

  static BitSet usableRows(Table table) {
    BitSet usable = new BitSet();
    table.phenotypes().forEach(phenotype -> usable.or(phenotype.usable()));
    return usable;
  }

  @Override
  public void reduce(Bytes key, Iterable<Bytes> values) throws IOException {
    if (LocusKey.isUnplaced(key)) {
      reduceUnplaced(key, values);
      return;
    }
    locus.clear();
    for (Bytes value : values) {
      locus.add(value, context.source(), context.label());
    }
    conflicts.evidence().compare(key, locus, lists);
    if (!regions.contain(key)) {
      return;
    }
    if (!regions.areEverywhere()) {
      conflicts.evidence().demandStrand(key, locus);
    }
    for (Map.Entry<Alleles, List<Listing>> variant : join(key).entrySet()) {
      conflicts.evidence().addJoined(key, variant.getValue(), locus, lists);
      test(key, variant.getKey(), variant.getValue());
    }
  }

  /** Each probe is joined by itself: once to learn the order of the rows, and again for each. */
  private void reduceUnplaced(Bytes key, Iterable<Bytes> values) throws IOException {
    try (UnplacedProbes probes = new UnplacedProbes(context.workFolder())) {
      for (Bytes value : values) {
        probes.add(value, context.source(), context.label());
      }
      Map<Alleles, List<String>> order = new TreeMap<>();
      for (String id : probes.ids()) {
        probes.load(id, locus);
        for (Alleles alleles : join(key).keySet()) {
          order.computeIfAbsent(alleles, _ -> new ArrayList<>()).add(id);
        }
        context.progress();
      }
      for (Map.Entry<Alleles, List<String>> alike : order.entrySet()) {
        for (String id : alike.getValue()) {
          probes.load(id, locus);
          test(key, alike.getKey(), requireNonNull(locus.join().get(alike.getKey())));
          context.progress();
        }
      }
    }
  }

  /** Joins the locus, counts what that did, and returns the variants to test. */
  private Map<Alleles, List<Listing>> join(Bytes key) {
    Map<Alleles, List<Listing>> variants = locus.join();
    locus.count(counts);
    noteGvcfs(key, variants.keySet());
    return variants;
  }

  private void test(Bytes key, Alleles alleles, List<Listing> listings) throws IOException {
    if (extracted != null && !extracted.hasAny(namesOf(key, alleles), matchedNames)) {
      counts.add(VariantCount.NOT_EXTRACTED, 1);
      offer(key, alleles, listings, State.NOT_EXTRACTED);
      return;
    }
    counts.add(VariantCount.VARIANTS, 1);
    rows.setNearAnEndOfX(LocusKey.isNearAnEndOfX(key));
    boolean repeated = check(key, alleles, listings);
    if (conflicts.isEmpty()) {
      offer(key, alleles, listings, repeated ? State.REPEATED : State.SOUND);
      write(key, alleles, listings, repeated);
    }
  }

  private VariantIdentity identityOf(Bytes key, Alleles alleles) {
    return requireNonNull(locus.identities(key).get(alleles));
  }

  private List<Name> namesOf(Bytes key, Alleles alleles) {
    return identityOf(key, alleles).namesAmong(locus.identities(key).values());
  }

  private void offer(Bytes key, Alleles alleles, List<Listing> listings, State state)
      throws IOException {
    if (rows instanceof ChosenVariants chosen) {
      chosen.offer(
          new NamedVariant(
              identityOf(key, alleles).place(),
              identityOf(key, alleles).label(),
              namesOf(key, alleles),
              state,
              LocusKey.isHaploid(key),
              (calls, turned) -> addPieces(listings, turned, calls)));
    }
  }

  private void addPieces(List<Listing> listings, boolean turned, WholeCalls calls) {
    for (Listing listing : listings) {
      Listing read = turned ? listing.turnedRound() : listing;
      calls.add(read.list(), locus.genotypes(read), read.flipped());
    }
  }

  /** Notes the samples that two files hold, and returns whether one file has the variant twice. */
  private boolean check(Bytes key, Alleles alleles, List<Listing> listings) {
    long variant = counts.get(VariantCount.VARIANTS);
    boolean repeated = false;
    int covered = 0;
    for (Listing listing : listings) {
      int list = listing.list();
      if (listsSeen.variants[list] == variant && listsSeen.files[list].equals(listing.file())) {
        repeated = true;
        continue;
      }
      listsSeen.variants[list] = variant;
      listsSeen.files[list] = listing.file();
      for (int sampleClass : classes.of(list)) {
        if (classesSeen.variants[sampleClass] == variant) {
          addConflict(key, alleles, sampleClass, listing.file());
        } else {
          classesSeen.variants[sampleClass] = variant;
          classesSeen.files[sampleClass] = listing.file();
          covered++;
        }
      }
    }
    if (covered < classes.count()) {
      counts.add(VariantCount.ABSENT_FROM_A_BATCH, 1);
      counts.add(VariantCount.UNALIGNED_INDELS, alleles.canMoveLeft() ? 1 : 0);
    }
    counts.add(VariantCount.REPEATED, repeated ? 1 : 0);
    return repeated;
  }

  private void addConflict(Bytes key, Alleles alleles, int sampleClass, FileId file) {
    conflicts.addCountedTwice(
        classesSeen.files[sampleClass],
        file,
        () ->
            "Sample %s has variant %s"
                .formatted(table.shownId(classes.firstRow(sampleClass)), shown(key, alleles)));
  }

  /** A gVCF with a record for each base has no block to be known by. */
  private void noteGvcfs(Bytes key, Set<Alleles> variants) {
    for (Locus.AnyOther reference : locus.onlyReference()) {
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

  private void write(Bytes key, Alleles alleles, List<Listing> listings, boolean repeated)
      throws IOException {
    LocusKey.print(key, '\t', site.clear())
        .put('\t')
        .put(Names.bytes(locus.idOf(alleles, listings)));
    Bytes alt = Names.bytes(alleles.alt());
    site.put('\t').put(Names.bytes(alleles.ref())).put('\t').put(alt).put('\t').put(alt);
    if (predicted && LocusKey.contig(key) == Contigs.OTHER) {
      Place place = LocusKey.place(key);
      Predictions.refuseIfAutosome(place.other());
      rows.goTo(place.chromosome());
    } else {
      rows.goTo(LocusKey.contig(key));
    }
    if (repeated) {
      rows.repeatedVariant(site.view(), alleles.end());
      return;
    }
    boolean provisional = true;
    boolean turned = true;
    for (Listing listing : listings) {
      rows.add(listing.list(), locus.genotypes(listing), listing.flipped());
      provisional &= listing.layout().provisional();
      turned &= listing.turned();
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
    matchedNames.write(note);
    rows.finish(note);
    context.note(note.view().copy());
  }
}
