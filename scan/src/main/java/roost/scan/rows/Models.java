package roost.scan.rows;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.casecontrol.Disease;
import roost.scan.casecontrol.Diseases;
import roost.scan.exact.DiseaseFit;
import roost.scan.levels.SmallLevels;
import roost.scan.results.InOrder;
import roost.scan.stats.Trait;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Calls;
import roost.scan.sums.Design;
import roost.scan.sums.ListSums;
import roost.scan.sums.Panel;
import roost.scan.support.DoubleStore;
import roost.scan.support.Indexes;
import roost.scan.support.Lookups;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.tails.Shape;

/** A study's null models. With --loco, each contig has its own. Any thread may use them. */
final class Models implements Residents.Sized {
  /** A panel is narrowed until the sums of so many variants fit. */
  static final int LEAST_BLOCK = 8;

  /** Fewer phenotypes are quicker one by one than in a panel that is mostly empty. */
  private static final int LEAST_IN_PANEL = 3;

  /** The linear phenotypes' predictions may take this share of the models' room. */
  private static final int PREDICTIONS_SHARE = 8;

  private final Study study;
  private final Design design;
  private final List<Phenotype> phenotypes;
  private final Leaks leaks;
  private final List<TraitGroup> groups = new ArrayList<>();
  private final @Nullable Diseases diseases;
  private final Map<Integer, SmallLevels> smallLevels = new ConcurrentHashMap<>();
  private final DoubleStore store;
  private final DoubleStore shapeStore;
  private final AtomicLong listSumsRoom;
  private final long listBytesEach;
  private final long bytes;

  /** By {@link Work#unit}. */
  private final Map<Long, Block.Room> rooms = new HashMap<>();

  /**
   * Fits them, on as many cores as the heap has room for.
   *
   * @param line of the phenotypes' predictions, if they have any
   */
  static Models fit(Study study, int line, long roomBytes, TaskContext context) throws IOException {
    Work work = study.work();
    int cores = work.cores();
    if (cores == study.budget().slots()) {
      return new Models(study, line, roomBytes, work, context);
    }
    // Parallel streams use the pool of the thread that starts them.
    try (ForkJoinPool few =
        new ForkJoinPool(
            cores,
            ForkJoinPool.defaultForkJoinWorkerThreadFactory,
            null,
            false,
            0,
            cores,
            1,
            _ -> true,
            1,
            TimeUnit.MINUTES)) {
      FutureTask<Models> fit =
          new FutureTask<>(() -> new Models(study, line, roomBytes, work, context));
      few.execute(fit);
      return Lookups.resultOf(fit);
    }
  }

  private Models(Study study, int line, long roomBytes, Work work, TaskContext context)
      throws IOException {
    this.study = study;
    design = study.design();
    phenotypes = study.table().phenotypes();
    Predictions.prepareLine(phenotypes, line, context);
    int[] linear = indexesOf(Phenotype.Kind.LINEAR).toArray();
    long predictionBytes =
        line == 0
            ? 0
            : Math.min(
                roomBytes / PREDICTIONS_SHARE,
                (long) Integer.BYTES * study.table().rows() * linear.length);
    leaks = new Leaks(study, line, roomBytes, context);
    long heapBytes = roomBytes - predictionBytes - leaks.heapBytes();
    Predictions.Lines predictions = new Predictions.Lines(context.workFolder(), predictionBytes);
    long shapeBytes = Math.min(heapBytes / 4, Shape.mostBytes(design.slots()) * linear.length);
    shapeStore = new DoubleStore(context.workFolder(), shapeBytes);
    long listBytes =
        Math.min(
            heapBytes / 2 - shapeBytes,
            linear.length * ListSums.mostBytes(study.lists(), design.layout()));
    listSumsRoom = new AtomicLong(listBytes);
    listBytesEach = listBytes / Math.max(1, linear.length);
    int lanes = linear.length == 0 ? 0 : linear.length + Panel.MAX_WIDTH;
    long panelBytes = Math.min(heapBytes / 2, (long) Double.BYTES * design.slots() * lanes);
    store = new DoubleStore(context.workFolder(), panelBytes);
    // A panel's residuals are held twice while it is made.
    int width = width(work.panel() * (panelBytes < heapBytes / 2 ? 2 * work.cores() : 1), work);
    // Each kind has steps on one thread, which the other's work fills.
    InOrder<List<TraitGroup>> beside = new InOrder<>(groups::addAll);
    if (work.cores() == study.budget().slots()) {
      beside.add(() -> fitLinear(linear, width, predictions, context));
    } else {
      groups.addAll(fitLinear(linear, width, predictions, context));
    }
    long others = shapeBytes + listBytes + panelBytes;
    DoubleStore diseaseStore = new DoubleStore(context.workFolder(), heapBytes - others);
    try (predictions) {
      try {
        diseases = fitDiseases(diseaseStore, context);
      } finally {
        beside.drain();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    bytes =
        predictions.bytes()
            + leaks.bytes()
            + shapeStore.bytes()
            + listBytes
            + store.bytes()
            + diseaseStore.bytes();
  }

  @Override
  public long bytes() {
    return bytes;
  }

  private IntStream indexesOf(Phenotype.Kind kind) {
    return IntStream.range(0, phenotypes.size()).filter(i -> phenotypes.get(i).kind() == kind);
  }

  private int width(long panelBytes, Work work) {
    long fitting =
        Math.min(
            panelBytes / Double.BYTES / Math.max(1, design.slots()),
            Panel.MAX_WIDTH
                * work.sums()
                / (LEAST_BLOCK * BlockSums.bytesPerVariant(design.layout(), Panel.MAX_WIDTH)));
    return Math.max(
        1, (int) Math.min(fitting, Panel.MAX_WIDTH) / Panel.WIDTH_STEP * Panel.WIDTH_STEP);
  }

  private List<TraitGroup> fitLinear(
      int[] indexes, int width, Predictions.Lines predictions, TaskContext context)
      throws IOException {
    List<TraitGroup> fitted = new ArrayList<>();
    for (int from = 0; from < indexes.length; from += width) {
      context.status("Fitting the model of " + phenotypes.get(indexes[from]).name());
      List<NullModel> models =
          Arrays.stream(indexes, from, Math.min(from + width, indexes.length))
              .parallel()
              .mapToObj(index -> nullModel(index, predictions, context))
              .toList();
      int size = models.size() >= LEAST_IN_PANEL ? models.size() : 1;
      for (int first = 0; first < models.size(); first += size) {
        fitted.add(group(models.subList(first, first + size), context));
      }
    }
    return fitted;
  }

  private NullModel nullModel(int index, Predictions.Lines kept, TaskContext context) {
    return phenotypes.get(index).predictions() == null
        ? NullModel.of(study, index)
        : NullModel.less(kept.add(leaks.offsets(index, context)), study, index, context::progress);
  }

  private TraitGroup group(List<NullModel> models, TaskContext context) throws IOException {
    double[] residuals =
        Panel.interleave(models.stream().map(NullModel::residuals).toList(), design.slots());
    return new TraitGroup(
        models.stream().map(NullModel::trait).toList(),
        design,
        store.add(residuals),
        models.parallelStream().map(this::listSums).toList(),
        models.parallelStream()
            .map(model -> Optional.ofNullable(model.shape(study, shapeStore, context::progress)))
            .toList());
  }

  private ListSums listSums(NullModel model) {
    ListSums sums = new ListSums(study.lists(), design.layout(), listSumsRoom);
    sums.prepare(new Panel(design, 1, model.residuals()), listBytesEach);
    return sums;
  }

  private @Nullable Diseases fitDiseases(DoubleStore into, TaskContext context) throws IOException {
    List<Disease> found =
        indexesOf(Phenotype.Kind.CASE_CONTROL).mapToObj(i -> disease(i, context)).toList();
    if (found.isEmpty()) {
      return null;
    }
    context.status("Fitting the case/control models");
    return Diseases.fit(found, study.diseaseSamples(), into, context::progress);
  }

  private Disease disease(int index, TaskContext context) {
    Phenotype phenotype = phenotypes.get(index);
    return new Disease(
        index,
        phenotype.name(),
        phenotype.rank(),
        () -> study.values(index),
        () -> offsets(index, context));
  }

  private IntToDoubleFunction offsets(int index, TaskContext context) {
    if (phenotypes.get(index).predictions() == null) {
      return _ -> 0;
    }
    double[] bySlot = Indexes.pick(leaks.offsets(index, context), study.rowOfSlot());
    return slot -> bySlot[slot];
  }

  /** Found on first use, which takes a tester's heap. */
  synchronized Block.Room room(Work work) {
    return rooms.computeIfAbsent(
        work.unit(), _ -> new ContigTester(study, this, RowFilters.NONE, work, () -> {}).room());
  }

  boolean isRare(Calls calls) {
    return diseases == null || diseases.isRare(calls);
  }

  Leaks leaks() {
    return leaks;
  }

  List<TraitGroup> groups() {
    return groups;
  }

  List<Share> shares() {
    int count = (int) indexesOf(Phenotype.Kind.CASE_CONTROL).count();
    return Share.of(groups.size(), count, study.budget().slots());
  }

  /** Valid until the buffer's next use. */
  DiseaseFit disease(Trait trait, DoubleStore.Buffer buffer) {
    int place = (int) indexesOf(Phenotype.Kind.CASE_CONTROL).filter(i -> i < trait.index()).count();
    return requireNonNull(diseases).fetch(place, buffer);
  }

  /** Made on first use. */
  SmallLevels smallLevels(Trait disease) {
    return smallLevels.computeIfAbsent(
        disease.index(),
        _ -> new SmallLevels(design, disease(disease, new DoubleStore.Buffer()).odds()));
  }

  /** Null if all phenotypes are linear. */
  @Nullable Diseases diseases() {
    return diseases;
  }
}
