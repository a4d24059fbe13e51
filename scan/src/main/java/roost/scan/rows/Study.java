package roost.scan.rows;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.JobHeap;
import roost.api.TaskContext;
import roost.scan.added.Added;
import roost.scan.casecontrol.Samples;
import roost.scan.stats.LinearFit;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Trait;
import roost.scan.sums.Design;
import roost.scan.sums.SampleLists;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.table.Table;
import roost.scan.tails.Features;

/** The genotyped samples' covariates and null models, which a machine's reducers share. */
public final class Study {
  private final Table table;
  private final Budget budget;
  private final Account account;
  private final JobHeap heap;
  private final SampleLists lists;
  private final Design design;
  private final RawCovariates covariates;
  private final int[] rowOfSlot;
  private final List<Trait> traits;
  private final List<Added> added;
  private final Map<Integer, long[]> usableSlots = new ConcurrentHashMap<>();
  private final Map<Integer, Double> spreads = new ConcurrentHashMap<>();

  private final boolean predicted;
  private final boolean conditional;
  private final boolean hasSexCovariate;
  private final @Nullable TinyBatches tinyBatches;
  private final Residents<Models> residents;
  private final Passes<Block, Core> passes;
  private @Nullable Samples diseaseSamples;
  private @Nullable Features features;

  /** Each sample list has the table's row for each column, or {@link Table#NO_ROW}. */
  public static Study build(
      Table table, List<int[]> sampleLists, Budget budget, TaskContext context) throws IOException {
    return new Study(table, sampleLists, budget, true, context);
  }

  /** One whose rows skip the {@link ConditionalRows}, so that the plain model's can be checked. */
  static Study unconditional(
      Table table, List<int[]> sampleLists, Budget budget, TaskContext context) throws IOException {
    return new Study(table, sampleLists, budget, false, context);
  }

  private Study(
      Table table, List<int[]> sampleLists, Budget budget, boolean conditional, TaskContext context)
      throws IOException {
    this.conditional = conditional;
    hasSexCovariate = SexesOnX.areAmong(table.covariates().names());
    this.table = table;
    this.budget = budget;
    account = new Account(table, sampleLists, budget);
    context.reserve(account.least()); // The table may have been read again, which reserves less.
    heap = context.heap();
    Slots slots = new Slots(table, sampleLists);
    lists = slots.lists();
    tinyBatches = TinyBatches.among(lists);
    covariates = slots.covariates(budget, context);
    design = covariates.design();
    rowOfSlot = slots.rows();
    BitSet slotted = new BitSet();
    Arrays.stream(rowOfSlot).forEach(slotted::set);
    traits =
        IntStream.range(0, table.phenotypes().size()).mapToObj(i -> trait(i, slotted)).toList();
    added = table.phenotypes().stream().map(slots::addedFor).toList();
    passes = new Passes<>(budget.slots(), () -> work().cores(), () -> new Core(this), Block::plan);
    predicted = table.phenotypes().getFirst().predictions() != null;
    residents =
        new Residents<>(
            account.modelsShare(),
            account.modelsAtMost(),
            heap,
            this::fit,
            new Residents.Users<>() {
              @Override
              public Duration idleTime() {
                return cores().idleTime();
              }

              @Override
              public void forget(Models models) {
                cores().forEach(core -> core.forget(models));
              }
            });
  }

  private Trait trait(int index, BitSet slotted) {
    Phenotype phenotype = table.phenotypes().get(index);
    BitSet usable = (BitSet) slotted.clone();
    usable.and(phenotype.usable());
    return new Trait(
        index,
        phenotype.name(),
        phenotype.kind() == Phenotype.Kind.LINEAR,
        usable.cardinality(),
        phenotype.rank(),
        1,
        slot -> phenotype.value(rowOfSlot[slot]));
  }

  /** The same for contigs that have the same models. */
  int lineOf(int contig) {
    return predicted ? Predictions.lineOf(contig) : 0;
  }

  private Models fit(int line, long heapBytes, TaskContext context) throws IOException {
    Models models = Models.fit(this, line, heapBytes, context);
    cores().noteWork();
    return models;
  }

  /** Fits them unless they are here, and may wait for other reducers to leave their contigs. */
  Residents<Models>.Lease models(int line, TaskContext context) throws IOException {
    return residents.lease(line, context);
  }

  /** A new array with a phenotype's values by slot. They are NaN where it is not usable. */
  double[] values(int index) {
    return table.phenotypes().get(index).usableValues(rowOfSlot);
  }

  /** The standard deviation that the covariates leave of a linear phenotype. */
  double spread(int index, Runnable progress) {
    return spreads.computeIfAbsent(
        index,
        _ -> LinearFit.spread(covariates, values(index), traits.get(index).rank(), progress));
  }

  /** As bits, which are made on first use. */
  long[] usableSlots(Trait trait) {
    return usableSlots.computeIfAbsent(
        trait.index(),
        index -> {
          BitSet rows = table.phenotypes().get(index).usable();
          long[] slots = new long[Haploids.wordsFor(rowOfSlot.length)];
          for (int slot = 0; slot < rowOfSlot.length; slot++) {
            slots[slot >>> 6] |= rows.get(rowOfSlot[slot]) ? 1L << slot : 0;
          }
          return slots;
        });
  }

  /** Made on first use. */
  synchronized Samples diseaseSamples() {
    if (diseaseSamples == null) {
      diseaseSamples = new Samples(covariates, slot -> table.shownId(rowOfSlot[slot]));
    }
    return diseaseSamples;
  }

  /** Made on first use. */
  synchronized Features features() {
    if (features == null) {
      features = new Features(covariates);
    }
    return features;
  }

  BitSet rowsOf(BitSet slots) {
    BitSet rows = new BitSet(table.rows());
    slots.stream().forEach(slot -> rows.set(rowOfSlot[slot]));
    return rows;
  }

  Passes<Block, Core> passes() {
    return passes;
  }

  Cores<Core> cores() {
    return passes.cores();
  }

  /** Null if there are too few. */
  @Nullable TinyBatches tinyBatches() {
    return tinyBatches;
  }

  boolean hasSexCovariate() {
    return hasSexCovariate;
  }

  boolean isConditional() {
    return conditional;
  }

  /** The largest log₁₀ P that may be written. A leak's mending can take any row under a limit. */
  double effectsUpTo(RowFilters filters) {
    return added.stream().allMatch(own -> own.heritable().isEmpty()) ? filters.maxLog10P() : 0;
  }

  Added added(int index) {
    return added.get(index);
  }

  Table table() {
    return table;
  }

  int[] rowOfSlot() {
    return rowOfSlot;
  }

  Budget budget() {
    return budget;
  }

  /** It changes as models and other scans come and go. */
  Work work() {
    return account.work(heap.spare());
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

  /** In the table's order, and on its scale. */
  List<Trait> traits() {
    return traits;
  }
}
