package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.join.VariantCount;
import roost.scan.stats.HardyWeinberg;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;

/** Applies --hwe and --min-info to one reducer's variants. Not thread-safe. */
final class QualityCheck {
  private final QualityFilters filters;
  private final TaskContext context;
  private final CarrierLister lister = new CarrierLister();
  private long units;

  QualityCheck(QualityFilters filters, TaskContext context) {
    this.filters = filters;
    this.context = context;
  }

  /**
   * Whether to leave a variant out. It is then counted, unless it has too few copies anyway, since
   * most such variants are never decoded.
   */
  Verdict judge(Calls calls, @Nullable Haploids haploids, boolean halved, double leastCopies) {
    if (filters.hwe() == 0 && filters.minInfo() == 0) {
      return Verdict.SOUND;
    }
    Listed carriers = lister.of(calls.carriers());
    int called = calls.called();
    VariantCount fault = null;
    if (lacksInformation(carriers, called)) {
      fault = VariantCount.LOW_INFO;
    } else if (filters.hwe() > 0
        && !halved
        && hardyWeinberg(carriers, called, haploids) < filters.hwe()) {
      fault = VariantCount.NOT_HARDY_WEINBERG;
    }
    if (fault == null) {
      return Verdict.SOUND;
    }
    if (units < leastCopies * UNITS_PER_COPY) {
      return Verdict.TOO_RARE;
    }
    context.count(fault.counter(), 1);
    return Verdict.LEFT_OUT;
  }

  enum Verdict {
    SOUND,
    TOO_RARE,
    LEFT_OUT
  }

  private boolean lacksInformation(Listed carriers, int called) {
    long squares = 0;
    units = 0;
    for (int i = carriers.from(); i < carriers.to(); i++) {
      long own = carriers.units()[i];
      units += own;
      squares += own * own;
    }
    double mean = (double) units / UNITS_PER_COPY / called;
    double variance = (double) squares / UNITS_PER_COPY / UNITS_PER_COPY / called - mean * mean;
    return filters.minInfo() > 0 && variance < filters.minInfo() * mean * (1 - mean / 2);
  }

  private static double hardyWeinberg(Listed carriers, int called, @Nullable Haploids haploids) {
    int[] byCopies = {called - (haploids == null ? 0 : haploids.count()), 0, 0};
    for (int i = carriers.from(); i < carriers.to(); i++) {
      if (haploids == null || !haploids.has(carriers.slots()[i])) {
        int copies = WholeCalls.copiesOf(carriers.units()[i]);
        byCopies[0]--;
        if (copies != WholeCalls.NO_CALL) {
          byCopies[copies]++;
        }
      }
    }
    return HardyWeinberg.p(byCopies[0], byCopies[1], byCopies[2]);
  }
}
