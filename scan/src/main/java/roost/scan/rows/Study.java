package roost.scan.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.casecontrol.Disease;
import roost.scan.casecontrol.Diseases;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Trait;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Design;
import roost.scan.sums.ListSums;
import roost.scan.sums.Panel;
import roost.scan.sums.SampleLists;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;
import roost.scan.table.TableRoom;
import roost.scan.text.DoubleStore;

/** The genotyped samples' covariates and null models, which a machine's reducers share. */
public final class Study {
  /** Fewer phenotypes are quicker one by one than in a panel that is mostly empty. */
  private static final int LEAST_IN_PANEL = 3;

  /** A panel is narrowed until the sums of so many variants fit. */
  static final int LEAST_BLOCK = 8;

  private final Budget budget;
  private final SampleLists lists;
  private final Design design;
  private final RawCovariates covariates;
  private final List<TraitGroup> groups = new ArrayList<>();
  private final @Nullable Diseases diseases;
  private final DoubleStore store;
  private final AtomicLong listSumsRoom;
  private final List<Phenotype> phenotypes;
  private final int[] rowOfSlot;
  private final Map<Integer, long[]> usableSlots = new ConcurrentHashMap<>();

  /**
   * Fits the null models.
   *
   * @param sampleLists the table's row for each column, or {@link Table#NO_ROW}
   */
  public static Study build(
      Table table, List<int[]> sampleLists, Budget budget, TaskContext context) throws IOException {
    return new Study(table, new Slots(table, sampleLists), budget, context);
  }

  private Study(Table table, Slots slots, Budget budget, TaskContext context) throws IOException {
    this.budget = budget;
    lists = slots.lists();
    long spare =
        budget.phenotypes() - table.phenotypes().size() * TableRoom.bytesPerPhenotype(table.rows());
    store = new DoubleStore(context.workFolder(), spare / 2);
    listSumsRoom =
        new AtomicLong(spare / 2 - (long) table.phenotypes().size() * lists.slots() / Byte.SIZE);
    design = slots.design(context::progress);
    covariates = new RawCovariates(design, lists, slots.columns(), budget.design(), budget.ranks());
    rowOfSlot = slots.rows();
    phenotypes = table.phenotypes();
    boolean onHeap =
        (long) Double.BYTES * lists.slots() * (phenotypes.size() + Panel.MAX_WIDTH) < spare / 2;
    int width = width(onHeap ? spare : budget.panel());
    int[] linear = indexesOf(Phenotype.Kind.LINEAR).toArray();
    long listBytesEach = listSumsRoom.get() / Math.max(1, linear.length);
    if (linear.length >= LEAST_IN_PANEL) {
      // Vector code is very slow until it is compiled, and one thread is enough to get it there.
      var _ = new NullModel(linear[0], phenotypes.get(linear[0]), rowOfSlot, design);
    }
    for (int from = 0; from < linear.length; from += width) {
      context.status("Fitting the model of " + phenotypes.get(linear[from]).name());
      addGroups(
          Arrays.stream(linear, from, Math.min(from + width, linear.length))
              .parallel()
              .mapToObj(i -> new NullModel(i, phenotypes.get(i), rowOfSlot, design))
              .toList(),
          listBytesEach);
    }
    diseases = fitDiseases(table, context);
  }

  private IntStream indexesOf(Phenotype.Kind kind) {
    return IntStream.range(0, phenotypes.size()).filter(i -> phenotypes.get(i).kind() == kind);
  }

  private Disease disease(int index) {
    Phenotype phenotype = phenotypes.get(index);
    return new Disease(
        index, phenotype.name(), phenotype.rank(), () -> phenotype.values(rowOfSlot), _ -> 0);
  }

  private @Nullable Diseases fitDiseases(Table table, TaskContext context) throws IOException {
    List<Disease> found = indexesOf(Phenotype.Kind.CASE_CONTROL).mapToObj(this::disease).toList();
    if (found.isEmpty()) {
      return null;
    }
    context.status("Fitting the case/control models");
    return Diseases.fit(
        found, covariates, slot -> table.shownId(rowOfSlot[slot]), store, context::progress);
  }

  /** Null if all phenotypes are linear. */
  @Nullable Diseases diseases() {
    return diseases;
  }

  private int width(long panelBytes) {
    long fitting =
        Math.min(
            panelBytes / Double.BYTES / Math.max(1, design.slots()),
            Panel.MAX_WIDTH
                * budget.sums()
                / (LEAST_BLOCK * BlockSums.bytesPerVariant(design.layout(), Panel.MAX_WIDTH)));
    return Math.max(
        1, (int) Math.min(fitting, Panel.MAX_WIDTH) / Panel.WIDTH_STEP * Panel.WIDTH_STEP);
  }

  private void addGroups(List<NullModel> models, long listBytesEach) throws IOException {
    if (models.size() >= LEAST_IN_PANEL) {
      addGroup(models, listBytesEach);
      return;
    }
    for (NullModel model : models) {
      addGroup(List.of(model), listBytesEach);
    }
  }

  private void addGroup(List<NullModel> models, long listBytesEach) throws IOException {
    double[] residuals =
        Panel.interleave(models.stream().map(NullModel::residuals).toList(), lists.slots());
    groups.add(
        new TraitGroup(
            models.stream().map(NullModel::trait).toList(),
            design,
            store.add(residuals),
            models.parallelStream().map(model -> listSums(model, listBytesEach)).toList()));
  }

  private ListSums listSums(NullModel model, long bytes) {
    ListSums sums = new ListSums(lists, design.layout(), listSumsRoom);
    sums.prepare(new Panel(design, 1, model.residuals()), bytes);
    return sums;
  }

  /** As bits, which are made on first use. */
  long[] usableSlots(Trait trait) {
    return usableSlots.computeIfAbsent(
        trait.index(),
        index -> {
          BitSet rows = phenotypes.get(index).usable();
          long[] slots = new long[Haploids.wordsFor(rowOfSlot.length)];
          for (int slot = 0; slot < rowOfSlot.length; slot++) {
            slots[slot >>> 6] |= rows.get(rowOfSlot[slot]) ? 1L << slot : 0;
          }
          return slots;
        });
  }

  Budget budget() {
    return budget;
  }

  SampleLists lists() {
    return lists;
  }

  Design design() {
    return design;
  }

  RawCovariates covariates() {
    return covariates;
  }

  List<TraitGroup> groups() {
    return groups;
  }

  /** In the table's order. */
  List<Trait> traits() {
    return Stream.concat(
            groups.stream().map(TraitGroup::traits),
            Stream.ofNullable(diseases).map(Diseases::traits))
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(Trait::index))
        .toList();
  }
}
