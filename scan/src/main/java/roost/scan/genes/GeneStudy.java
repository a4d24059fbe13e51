package roost.scan.genes;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import roost.api.TaskContext;
import roost.scan.rows.Budget;
import roost.scan.rows.Slots;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;
import roost.scan.sums.SampleLists;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.table.Table;
import roost.scan.table.TableRoom;
import roost.scan.text.DoubleStore;

/** The samples' covariates and the phenotypes' null models, which a machine's reducers share. */
public final class GeneStudy {
  private final List<Phenotype> phenotypes;
  private final Budget budget;
  private final int[] rowOfSlot;
  private final RawCovariates covariates;
  private final List<Usable> usables = new ArrayList<>();
  private final int[] usableOf;
  private final boolean predicted;
  private final double reach;

  /** By the line of the predictions. Those that no reducer uses give way when the heap is short. */
  private final Map<Integer, SoftReference<List<FutureTask<NullFit>>>> fits = new HashMap<>();

  public GeneStudy(Table table, List<int[]> sampleLists, TaskContext context) {
    phenotypes = table.phenotypes();
    budget = Budget.of(context);
    Slots slots = new Slots(table, sampleLists);
    rowOfSlot = slots.rows();
    covariates = slots.covariates(budget, context::progress);
    reach = reachOf(covariates.design());
    predicted = phenotypes.getFirst().predictions() != null;
    Map<BitSet, Integer> known = new HashMap<>();
    usableOf = new int[phenotypes.size()];
    for (int i = 0; i < usableOf.length; i++) {
      usableOf[i] = known.computeIfAbsent(phenotypes.get(i).usable(), this::addUsable);
      context.progress();
    }
  }

  private static double reachOf(Design design) {
    double most = 0;
    for (int slot = 0; slot < design.slots(); slot++) {
      double squares = 0;
      for (int j = 0; j < design.layout().slopes(); j++) {
        squares += design.covariate(slot, j) * design.covariate(slot, j);
      }
      most = Math.max(most, squares);
    }
    return Math.sqrt(most);
  }

  private int addUsable(BitSet rows) {
    usables.add(new Usable(rows, rowOfSlot, lists()));
    return usables.size() - 1;
  }

  /** The same for contigs that have the same models. */
  int lineOf(int contig) {
    return predicted ? Predictions.lineOf(contig) : 0;
  }

  /** Every reducer that needs them helps to fit them, and holds the list while it uses them. */
  List<FutureTask<NullFit>> fit(int line, TaskContext context) throws IOException {
    List<FutureTask<NullFit>> tasks = tasksOf(line, context);
    context.status("Fitting the null models");
    tasks.parallelStream()
        .forEach(
            task -> {
              task.run();
              context.progress();
            });
    try {
      for (FutureTask<NullFit> task : tasks) {
        var _ = task.get();
      }
      return tasks;
    } catch (InterruptedException _) {
      throw new InterruptedIOException("Interrupted while other tasks fitted the models");
    } catch (ExecutionException e) {
      forget(line);
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  private synchronized List<FutureTask<NullFit>> tasksOf(int line, TaskContext context)
      throws IOException {
    SoftReference<List<FutureTask<NullFit>>> kept = fits.get(line);
    List<FutureTask<NullFit>> tasks = kept == null ? null : kept.get();
    if (tasks == null) {
      // Each of the machine's reducers may be on another contig.
      long room =
          TableRoom.forPhenotypes(budget.machine())
              / (2 * (predicted ? Math.max(1, budget.machine() / budget.task()) : 1));
      DoubleStore store = new DoubleStore(context.workFolder(), room / 2);
      long cacheEach = room / 4 / phenotypes.size();
      Map<Integer, Predictions.Line> lines = Predictions.lines(phenotypes, line, room / 4, context);
      tasks =
          IntStream.range(0, phenotypes.size())
              .mapToObj(
                  i -> new FutureTask<>(() -> new NullFit(this, i, lines.get(i), store, cacheEach)))
              .toList();
      fits.put(line, new SoftReference<>(tasks));
    }
    return tasks;
  }

  private synchronized void forget(int line) {
    fits.remove(line);
  }

  List<Phenotype> phenotypes() {
    return phenotypes;
  }

  Budget budget() {
    return budget;
  }

  /** The greatest length of a slot's covariates in the design. */
  double reach() {
    return reach;
  }

  int[] rowOfSlot() {
    return rowOfSlot;
  }

  RawCovariates covariates() {
    return covariates;
  }

  SampleLists lists() {
    return covariates.lists();
  }

  /** The distinct ones. */
  List<Usable> usables() {
    return usables;
  }

  /** A phenotype's place among them. */
  int usableOf(int phenotype) {
    return usableOf[phenotype];
  }
}
