package roost.scan.rows;

import roost.api.BadInputException;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Layout;
import roost.scan.table.Covariates;
import roost.scan.table.Table;

/** What a study's covariates need of the heap, and the refusal of those that might not fit. */
public final class Limits {
  /** What a reducer needs for a fit on all samples, which takes the most. */
  private static final int TASK_BYTES_PER_SAMPLE = 128;

  private Limits() {}

  public static void check(Table table, Budget budget) throws BadInputException {
    Covariates covariates = table.covariates();
    Covariates.Factor factor = Slots.absorbed(covariates);
    int levels = factor == null ? 1 : factor.levels();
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
  }

  static long designBytes(Layout layout, int slots) {
    return (long) Double.BYTES * slots * layout.columns();
  }
}
