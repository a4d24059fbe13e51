package roost.scan.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.ListSums;
import roost.scan.sums.Panel;
import roost.scan.sums.SampleLists;
import roost.scan.sums.WeightedSums;
import roost.scan.table.Covariates;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/** The genotyped samples' covariates and null models, which a machine's reducers share. */
public final class Study {
  /** The most phenotypes in one scan. */
  public static final int MAX_PHENOTYPES = 10_000;

  /** Fewer phenotypes are quicker one by one than in a panel that is mostly empty. */
  private static final int LEAST_IN_PANEL = 3;

  /** Wider panels would share little more. See journal/scan-kernel.md. */
  private static final int MAX_WIDTH = 32;

  /** A panel is narrowed until the sums of so many variants fit. */
  private static final int LEAST_BLOCK = 8;

  private final SampleLists lists;
  private final List<TraitGroup> groups = new ArrayList<>();
  private final PanelStore store;
  private final AtomicLong listSumsRoom;
  private long designRoom;

  /** Refuses a table whose study might not fit in a task's heap of so many bytes. */
  public static void check(Table table, long memory) throws BadInputException {
    Budget budget = new Budget(memory);
    int phenotypes = table.phenotypes().size();
    long most = Math.min(MAX_PHENOTYPES, budget.phenotypes() / bytesPerPhenotype(table));
    if (phenotypes > most) {
      throw new BadInputException(
          "A scan of %d rows takes at most %d phenotypes with %d MiB for each task, and this one has %d. Split them over several scans."
              .formatted(table.rows(), most, memory >> 20, phenotypes));
    }
    Covariates covariates = table.covariates();
    Covariates.Factor factor = Slots.absorbed(covariates);
    int levels = factor == null ? 1 : factor.levels();
    Layout layout = new Layout(covariates.columns() - (levels - 1), levels);
    int rows = covariates.complete().cardinality();
    long needed = bytes(layout, rows);
    if (needed > budget.design()) {
      throw new BadInputException(
          "%d covariate columns for %d samples need %d MiB for each task, and there are %d. Use fewer covariates or levels, or give the workers a larger --task-memory."
              .formatted(
                  layout.slopes(),
                  rows,
                  Math.ceilDiv(needed * (memory / budget.design()), 1 << 20),
                  memory >> 20));
    }
  }

  /** Its set of usable rows and its buffers, which are on the heap wherever its values are. */
  private static long bytesPerPhenotype(Table table) {
    return table.rows() / Byte.SIZE + (4L << 10);
  }

  private static long bytes(Layout layout, int slots) {
    return (long) Double.BYTES * slots * layout.columns() + WeightedSums.bytes(layout);
  }

  /**
   * Fits the null models.
   *
   * @param sampleLists the table's row for each column, or {@link Table#NO_ROW}
   */
  public static Study build(Table table, List<int[]> sampleLists, TaskContext context)
      throws IOException {
    return new Study(table, new Slots(table, sampleLists), context);
  }

  private Study(Table table, Slots slots, TaskContext context) throws IOException {
    Budget budget = new Budget(context.memory());
    lists = slots.lists();
    long spare = budget.phenotypes() - table.phenotypes().size() * bytesPerPhenotype(table);
    store = new PanelStore(context, spare / 2);
    listSumsRoom = new AtomicLong(spare / 2);
    Design shared = slots.design(IntStream.range(0, lists.slots()).toArray());
    designRoom = budget.design() - bytes(shared.layout(), lists.slots());
    int width = width(shared, budget);
    List<Phenotype> phenotypes = table.phenotypes();
    for (Method method : Method.values()) {
      int[] ofKind =
          IntStream.range(0, phenotypes.size())
              .filter(i -> Method.of(phenotypes.get(i), slots.rowSet()) == method)
              .toArray();
      for (int from = 0; from < ofKind.length; from += width) {
        context.status("Fitting the model of " + phenotypes.get(ofKind[from]).name());
        addGroups(
            IntStream.range(from, Math.min(from + width, ofKind.length))
                .parallel()
                .mapToObj(i -> new NullModel(ofKind[i], phenotypes.get(ofKind[i]), slots, shared))
                .toList(),
            method,
            shared);
      }
    }
  }

  private static int width(Design design, Budget budget) {
    long fitting =
        Math.min(
            budget.panel() / Double.BYTES / Math.max(1, design.slots()),
            MAX_WIDTH
                * budget.sums()
                / (LEAST_BLOCK * BlockSums.bytesPerVariant(design.layout(), MAX_WIDTH)));
    return Math.max(1, (int) Math.min(fitting, MAX_WIDTH) / Panel.WIDTH_STEP * Panel.WIDTH_STEP);
  }

  @SuppressWarnings("ReferenceEquality")
  private void addGroups(List<NullModel> models, Method method, Design shared) throws IOException {
    List<NullModel> sharing = models.stream().filter(model -> model.design() == shared).toList();
    boolean together = sharing.size() >= LEAST_IN_PANEL;
    if (together) {
      addGroup(sharing, method);
    }
    for (NullModel model : models) {
      if (model.design() != shared) {
        reserveDesign(model);
        addGroup(List.of(model), method);
      } else if (!together) {
        addGroup(List.of(model), method);
      }
    }
  }

  private void reserveDesign(NullModel model) throws BadInputException {
    designRoom -= bytes(model.design().layout(), lists.slots());
    if (designRoom < 0) {
      throw new BadInputException(
          "A covariate varies thousands of times less among the samples that have %s than among all, and there is no memory left to treat it apart. Look for extreme values in the covariates, or scan this phenotype with a table of its own samples."
              .formatted(model.trait().name()));
    }
  }

  private void addGroup(List<NullModel> models, Method method) throws IOException {
    int width = Panel.widthFor(models.size());
    double[] residuals =
        Panel.interleave(models.stream().map(NullModel::residuals).toList(), lists.slots());
    Design design = models.getFirst().design();
    groups.add(
        new TraitGroup(
            models.stream().map(NullModel::trait).toList(),
            method,
            design,
            store.add(residuals),
            new ListSums(lists, design.layout(), width, listSumsRoom)));
  }

  SampleLists lists() {
    return lists;
  }

  List<TraitGroup> groups() {
    return groups;
  }

  /** In the table's order. */
  List<Trait> traits() {
    return groups.stream()
        .flatMap(group -> group.traits().stream())
        .sorted(Comparator.comparingInt(Trait::index))
        .toList();
  }
}
