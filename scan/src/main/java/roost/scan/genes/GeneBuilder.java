package roost.scan.genes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.scan.genes.ColumnMaker.Common;
import roost.scan.text.Counts;
import roost.scan.text.Names;

/** Puts a set's members into its rows, as they come. Not thread-safe. */
final class GeneBuilder {
  /** Variants with up to so many copies of ALT merge into one column. */
  private static final int HANDFUL = 10;

  /** The variants that are in exactly the same rows. */
  private record Cell(int number, CallCounts calls, Merged rare, List<Common> common) {}

  private final GeneStudy study;
  private final Masks masks;
  private final boolean sums;
  private final SparseStore store;
  private final long[] signatures;
  private final int[] leaders;
  private final Map<BitSet, Cell> cells = new LinkedHashMap<>();

  private final Counts<GeneCount> counts = new Counts<>(GeneCount.class);

  /** The heap that the set's rare and undecided variants take so far. */
  private long held;

  /** The fewest samples whose lists have one of them. */
  private int fewestListed;

  GeneBuilder(GeneStudy study, Masks masks, boolean sums, Path folder) {
    store = new SparseStore(folder.resolve("columns"), study.taskRoom() / 4);
    this.study = study;
    this.masks = masks;
    this.sums = sums;
    signatures = new long[study.lists().slots()];
    leaders = new int[study.lists().slots()];
  }

  /** Null if it has no rows. A gene that {@link #usesFile} is valid until the next. */
  @Nullable Gene build(Bytes key, Iterable<Bytes> members) throws IOException {
    store.clear();
    cells.clear();
    held = 0;
    Coverage coverage = new Coverage(study.lists());
    FoundNames names = new FoundNames();
    Gaps gaps = new Gaps(study, store);
    fewestListed = Integer.MAX_VALUE;
    // Missing calls are not held, but those of a variant whose bin depends on who is yet to come.
    List<Member> undecided = new ArrayList<>();

    for (Bytes value : members) {
      Member member = Member.read(value);
      names.add(member.naming());
      if (member.naming().listedAs().isEmpty()) {
        continue;
      }
      coverage.add(member);
      BitSet rows = member.rowsAmong(study.lists().slots(), masks);
      if (rows.equals(member.rowsAmong(coverage.count(), masks))) {
        add(member, rows, names, gaps);
      } else {
        undecided.add(member);
        held += member.bytes();
      }
      refuseTooLarge(key);
    }
    for (Member member : undecided) {
      add(member, member.rowsAmong(coverage.count(), masks), names, gaps);
    }
    names.refuseAmbiguous(SetKey.name(key));
    counts.add(GeneCount.NAMES_FOUND, names.count());
    return cells.isEmpty() ? null : assemble(key, coverage, gaps);
  }

  private void add(Member member, BitSet rows, FoundNames names, Gaps gaps) throws IOException {
    if (rows.isEmpty()) {
      counts.add(member.reason(), 1);
      names.setAside(member);
      return;
    }

    Cell cell =
        cells.computeIfAbsent(
            rows,
            _ ->
                new Cell(
                    cells.size(),
                    new CallCounts(study.lists()),
                    new Merged(study.lists().slots()),
                    new ArrayList<>()));
    cell.calls().add(member);
    fewestListed = Math.min(fewestListed, member.listed(study.lists()));
    if (member.alleles() <= HANDFUL) {
      held -= cell.rare().bytes();
      cell.rare().add(member.carriers());
      held += cell.rare().bytes();
      gaps.addRare(cell.number(), member);
    } else {
      cell.common().add(new Common(store.keep(member.carriers()), gaps.addColumn(member)));
    }
  }

  /** Leaves the common variants by group. */
  private CarrierGroups groupCarriers() throws IOException {
    List<Sparse> genotypes = new ArrayList<>();
    for (Cell cell : cells.values()) {
      cell.common().forEach(variant -> genotypes.add(variant.genotypes()));
      genotypes.add(cell.rare().largest());
      genotypes.add(sums ? cell.rare().sum() : Sparse.EMPTY);
    }
    CarrierGroups groups = new CarrierGroups(genotypes, signatures, leaders);
    genotypes.clear();
    for (Cell cell : cells.values()) {
      for (int i = 0; i < cell.common().size(); i++) {
        Common bySlot = cell.common().get(i);
        Sparse byGroup = store.replace(bySlot.genotypes(), groups::byGroup);
        cell.common().set(i, new Common(byGroup, bySlot.lacked()));
      }
    }
    return groups;
  }

  private Kits kitsOf(Coverage coverage, Gaps gaps) {
    Batches batches = study.batches();
    return new Kits(
        batches.piecesOf(coverage.lists()),
        fewestListed == batches.sizeOf(coverage.lists()),
        gaps.lacks(),
        gaps.patterns());
  }

  private Gene assemble(Bytes key, Coverage coverage, Gaps gaps) throws IOException {
    Bytes shown = SetKey.cells(key);
    CarrierGroups groups = groupCarriers();
    int contig = SetKey.contig(key);
    ColumnMaker maker = new ColumnMaker(groups, coverage.count(), sums, Gene.isHalved(contig));
    List<long[]> calls =
        cells.values().stream()
            .map(cell -> study.usables().stream().mapToLong(cell.calls()::among).toArray())
            .toList();
    List<Gene.Row> rows = new ArrayList<>();
    for (int row = 0; row < masks.labels().size(); row++) {
      List<Merged> rare = new ArrayList<>();
      List<Lacked> ofRare = new ArrayList<>();
      List<Common> common = new ArrayList<>();
      long[] called = new long[study.usables().size()];
      for (Map.Entry<BitSet, Cell> cell : cells.entrySet()) {
        if (cell.getKey().get(row)) {
          if (cell.getValue().rare().variants() > 0) {
            rare.add(cell.getValue().rare());
            ofRare.add(gaps.ofCell(cell.getValue().number(), rare.getLast().sum().copies()));
          }
          common.addAll(cell.getValue().common());
          for (int i = 0; i < called.length; i++) {
            called[i] += calls.get(cell.getValue().number())[i];
          }
        }
      }

      String label = masks.labels().get(row);
      refuseTooMany(common.size() + (rare.isEmpty() ? 0 : 1), key, label);
      if (!rare.isEmpty() || !common.isEmpty()) {
        rows.add(maker.row(Names.bytes(label), rare, Lacked.sum(ofRare), common, called));
      }
    }
    groups.release();

    BitSet uncovered = outside(coverage.slots());
    Kits kits = kitsOf(coverage, gaps);
    Gene gene =
        new Gene(
            shown,
            contig,
            uncovered,
            Gene.patternOf(uncovered),
            groups.slots,
            groups.ends,
            maker.columns(),
            rows,
            kits,
            null);
    return gaps.mayFollowCarriers()
        ? gene.besideComplete(outside(study.lists().slotsOf(coverage.lists())))
        : gene;
  }

  private BitSet outside(BitSet slots) {
    BitSet others = new BitSet();
    if (slots.cardinality() < study.lists().slots()) {
      others.set(0, study.lists().slots());
      others.andNot(slots);
    }
    return others;
  }

  private static void refuseTooMany(int columns, Bytes key, String label) throws BadInputException {
    if (columns > Skat.MOST_COLUMNS) {
      throw new BadInputException(
          "Set %s has %d variants with over %d copies in row %s, and SKAT takes %d. Split the set, or give lower --aaf-bins."
              .formatted(
                  SetKey.name(key),
                  columns,
                  HANDFUL,
                  Names.shown(label).replace('\t', ' '),
                  Skat.MOST_COLUMNS));
    }
  }

  private void refuseTooLarge(Bytes key) throws BadInputException {
    if (held > study.budget().task() / 2) {
      throw new BadInputException(
          "Set %s has more carriers than fit in a task's memory. Split the set, give lower --aaf-bins, or give the workers more --memory."
              .formatted(SetKey.name(key)));
    }
  }

  /** Whether the last gene's columns lie in a file. */
  boolean usesFile() {
    return store.usesFile();
  }

  void finish() throws IOException {
    store.clear();
  }

  /** Of the sets so far: the names that matched a variant, and the variants in no row. */
  Counts<GeneCount> counts() {
    return counts;
  }
}
