package roost.scan.rows;

import roost.api.BadInputException;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Layout;
import roost.scan.table.Covariates;
import roost.scan.table.Phenotype.Kind;
import roost.scan.table.Table;
import roost.scan.table.TableRoom;
import roost.scan.text.Contigs;

/** What a study's covariates need of the heap, and the refusal of those that might not fit. */
public final class Limits {
  /** What a reducer needs for a fit on all samples, which takes the most. */
  private static final int TASK_BYTES_PER_SAMPLE = 128;

  /** About the most that a phenotype's model takes for each sample. */
  private static final int MODEL_BYTES_PER_SAMPLE = 16;

  private Limits() {}

  /** Whether a machine surely has room for the models of every contig. */
  public static boolean holdsAllContigs(Table table, Budget budget) {
    long each = (long) MODEL_BYTES_PER_SAMPLE * table.rows() * table.phenotypes().size();
    return table.phenotypes().getFirst().predictions() == null
        || Contigs.X * each <= budget.phenotypes();
  }

  public static void check(Table table, Budget budget) throws BadInputException {
    Covariates covariates = table.covariates();
    int levels = Absorbed.of(covariates, table.rows()).levels();
    Layout layout = new Layout(covariates.columns() - (levels - 1), levels);
    int rows = covariates.complete().cardinality();
    long shared = designBytes(layout, rows) * (budget.machine() / budget.design());
    long own =
        (long) TASK_BYTES_PER_SAMPLE * rows
            + Models.LEAST_BLOCK * BlockSums.bytesPerVariant(layout, 1);
    if (shared > budget.machine() || own > budget.task()) {
      throw new BadInputException(
          "%d covariate columns for %d samples need %d MiB for a worker's tasks together and %d for each, and there are %d and %d. Use fewer covariates or levels, or give the workers more --memory."
              .formatted(
                  layout.slopes(),
                  rows,
                  Math.ceilDiv(shared, 1 << 20),
                  Math.ceilDiv(own, 1 << 20),
                  budget.machine() >> 20,
                  budget.task() >> 20));
    }
    if (modelBytes(table, layout, budget) < 0 && floatBytes(table, layout) > 0) {
      throw new BadInputException(
          "%d phenotypes with %d covariate columns for %d samples don't fit in the %d MiB of a worker's tasks. Split them over several scans, use fewer covariates, or give the workers more --memory."
              .formatted(table.phenotypes().size(), layout.slopes(), rows, budget.machine() >> 20));
    }
  }

  /** What the covariates and the phenotypes leave of their shares of the heap, for the models. */
  static long modelBytes(Table table, Layout layout, Budget budget) {
    long spare = budget.design() - designBytes(layout, table.covariates().complete().cardinality());
    long rowSets = table.phenotypes().size() * TableRoom.bytesPerPhenotype(table.rows());
    return budget.phenotypes() + Math.max(0, spare) - rowSets - floatBytes(table, layout);
  }

  /** Diseases have the covariates as floats too, and once more while they are fitted. */
  private static long floatBytes(Table table, Layout layout) {
    return table.phenotypes().stream().anyMatch(each -> each.kind() == Kind.CASE_CONTROL)
        ? 2L * Float.BYTES * table.covariates().complete().cardinality() * layout.slopes()
        : 0;
  }

  static long designBytes(Layout layout, int slots) {
    return (long) Double.BYTES * slots * layout.columns();
  }
}
