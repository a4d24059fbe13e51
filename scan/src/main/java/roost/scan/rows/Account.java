package roost.scan.rows;

import java.util.List;
import roost.api.BadInputException;
import roost.api.JobHeap;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Layout;
import roost.scan.table.Covariates;
import roost.scan.table.Phenotype.Kind;
import roost.scan.table.Table;
import roost.scan.table.TableRoom;
import roost.scan.text.Contigs;

/**
 * All that a scan holds in a machine's heap, in bytes. It reserves {@link #least}, or is refused.
 * The models take some of what is free beyond that, and lie in files otherwise. The rest decides
 * its {@link Work}. See journal/heap-account.md.
 */
public final class Account {
  /** A dozen arrays by sample: rows, levels, classes, lengths and the like. */
  private static final int STUDY_BYTES_PER_SAMPLE = 40;

  /** Each place in a file's list of samples has a row and a slot. */
  private static final int BYTES_PER_LISTED = 2 * Integer.BYTES;

  /** A covariate's bins, by column and by sample, for the tails of linear rows. */
  private static final int BINS_BYTES = 2 * Character.BYTES;

  /** What a core needs for a fit on all samples, which takes the most. */
  private static final int CORE_BYTES_PER_SAMPLE = 128;

  /** A reducer's record, the variant that it builds, and one that waits. */
  private static final int TASK_BYTES_PER_SAMPLE = 16;

  /** Its streams. */
  private static final int TASK_BYTES = 1 << 20;

  /** About the most that a phenotype's model takes for each sample. */
  private static final int MODEL_BYTES_PER_SAMPLE = 16;

  /** With less, a pass would go through all models for a handful of variants. */
  private static final long LEAST_UNIT = 6 << 20;

  /** Units have so many significant bits, since a new one makes new testers. */
  private static final int UNIT_BITS = 4;

  private final Budget budget;
  private final int phenotypes;
  private final int samples;
  private final Layout layout;
  private final long shared;
  private final long floats;
  private final long rowSets;
  private final long perCore;
  private final long perTask;

  /** Takes the files' lists of samples, or none if they are not known yet. */
  public Account(Table table, List<int[]> lists, Budget budget) {
    this.budget = budget;
    Covariates covariates = table.covariates();
    int levels = Absorbed.of(covariates, table.rows()).levels();
    layout = new Layout(covariates.columns() - (levels - 1), levels);
    phenotypes = table.phenotypes().size();
    samples = covariates.complete().cardinality();
    long linear = table.phenotypes().stream().filter(each -> each.kind() == Kind.LINEAR).count();
    // Diseases have the covariates as floats too, in two orders.
    floats = linear < phenotypes ? 2L * Float.BYTES * samples * layout.slopes() : 0;
    rowSets = phenotypes * (TableRoom.bytesPerPhenotype(table.rows()) + samples / Byte.SIZE);
    long listed = Math.max(samples, lists.stream().mapToLong(list -> list.length).sum());
    shared =
        table.heapBytes()
            + (long) STUDY_BYTES_PER_SAMPLE * samples
            + BYTES_PER_LISTED * listed
            + 2 * designBytes()
            + floats
            + (linear > 0 ? (long) BINS_BYTES * samples * layout.columns() : 0)
            + rowSets;
    perCore =
        (long) CORE_BYTES_PER_SAMPLE * samples
            + Models.LEAST_BLOCK * BlockSums.bytesPerVariant(layout, 1)
            + (long) (Work.OF_A_CORE * LEAST_UNIT);
    perTask =
        (long) TASK_BYTES_PER_SAMPLE * samples + TASK_BYTES + (long) (Work.OF_A_TASK * LEAST_UNIT);
  }

  /** Whether a machine surely has room for the models of every contig. */
  public static boolean holdsAllContigs(Table table, Budget budget) {
    long each = (long) MODEL_BYTES_PER_SAMPLE * table.rows() * table.phenotypes().size();
    return table.phenotypes().getFirst().predictions() == null
        || Contigs.X * each <= budget.phenotypes();
  }

  /** With a reducer in every slot, one core at work, and all models in files. */
  public long least() {
    return shared + perCore + budget.slots() * perTask;
  }

  /** For work in which every reducer fits models on its own core. */
  public long withEveryCore() {
    return least() + (budget.slots() - 1) * perCore;
  }

  /** Refuses a scan that doesn't fit even alone. */
  public void check() throws BadInputException {
    checkCovariates();
    checkRoom();
  }

  void checkCovariates() throws BadInputException {
    long forDesign = designBytes() * (budget.machine() / budget.design());
    if (forDesign > budget.machine()) {
      throw new BadInputException(
          "%d covariate columns for %d samples need %d MiB for a worker's tasks together, and there are %d. Use fewer covariates or levels, or give the workers more --memory."
              .formatted(
                  layout.slopes(),
                  samples,
                  Math.ceilDiv(forDesign, 1 << 20),
                  budget.machine() >> 20));
    }
  }

  private void checkRoom() throws BadInputException {
    long capacity = JobHeap.capacityOf(budget.machine());
    if (least() > capacity) {
      throw new BadInputException(
          "%d phenotypes with %d covariate columns for %d samples don't fit: they need %d MiB on a worker with %d slots, and its tasks have room for %d. Give the workers more --memory or fewer --slots, split the phenotypes over several scans, or use fewer covariates."
              .formatted(
                  phenotypes,
                  layout.slopes(),
                  samples,
                  Math.ceilDiv(least(), 1 << 20),
                  budget.slots(),
                  capacity >> 20));
    }
  }

  /** What the covariates and the phenotypes leave of their shares of the heap, for the models. */
  long modelsShare() {
    return budget.phenotypes() + Math.max(0, budget.design() - designBytes()) - rowSets - floats;
  }

  /** About the most that one contig's take. */
  long modelsAtMost() {
    return (long) MODEL_BYTES_PER_SAMPLE * samples * phenotypes;
  }

  /** Cores come before the size of their buffers. */
  Work work(long spare) {
    int slots = budget.slots();
    int cores = Math.clamp(1 + spare / 4 * 3 / perCore, 1, slots);
    double units = Work.OF_A_TASK * slots + Work.OF_A_CORE * cores;
    long unit = LEAST_UNIT + (long) ((spare - (cores - 1) * perCore) / units);
    long step = Math.max(1, Long.highestOneBit(unit) >> (UNIT_BITS - 1));
    return new Work(Math.min(budget.task(), unit / step * step), cores);
  }

  private long designBytes() {
    return (long) Double.BYTES * samples * layout.columns();
  }
}
