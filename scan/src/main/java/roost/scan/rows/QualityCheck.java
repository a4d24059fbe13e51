package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.join.VariantCount;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;

/** Applies --hwe and --min-info to one reducer's variants. Not thread-safe. */
final class QualityCheck {
  private final QualityFilters filters;
  private final TaskContext context;
  private final CarrierLister lister = new CarrierLister();
  private final SampleLists lists;
  private final @Nullable Zygosities zygosities;
  private final boolean needsInfo;
  private long units;
  private double info = Double.NaN;

  /**
   * @param showsInfo whether {@link #info} will be asked for
   */
  QualityCheck(QualityFilters filters, boolean showsInfo, SampleLists lists, TaskContext context) {
    needsInfo = showsInfo || filters.minInfo() > 0;
    this.filters = filters;
    this.lists = lists;
    this.context = context;
    zygosities = filters.hwe() > 0 ? new Zygosities(lists) : null;
  }

  /** What must be given each variant's pieces, if anything. */
  @Nullable Zygosities zygosities() {
    return zygosities;
  }

  /**
   * Whether to leave a variant out. It is then counted, unless it has too few copies anyway, since
   * most such variants are never decoded.
   */
  Verdict judge(Calls calls, @Nullable Haploids haploids, boolean halved, double leastCopies) {
    if (filters.hwe() == 0 && !needsInfo) {
      return Verdict.SOUND;
    }
    Listed carriers = lister.of(calls.carriers());
    // The variant's own count has a sample twice if two batches do.
    int called = needsInfo ? calls.calledSlots(lists).cardinality() : calls.called();
    VariantCount fault = null;
    int single = halved ? called : haploids == null ? 0 : haploids.count();
    if (lacksInformation(carriers, called, single)) {
      fault = VariantCount.LOW_INFO;
    } else if (zygosities != null && !halved) {
      fault =
          switch (zygosities.judge(filters.hwe())) {
            case PASSES -> null;
            case FAILS -> VariantCount.NOT_HARDY_WEINBERG;
            case UNTESTABLE -> VariantCount.HARDY_WEINBERG_UNKNOWN;
          };
    }
    if (fault == null) {
      return Verdict.SOUND;
    }
    if (units < leastCopies * UNITS_PER_COPY) {
      return Verdict.TOO_RARE;
    }
    context.count(fault.counter(), 1);
    return fault == VariantCount.HARDY_WEINBERG_UNKNOWN ? Verdict.SOUND : Verdict.LEFT_OUT;
  }

  /** What --min-info compares, of the last variant. It is NaN if there is only one allele. */
  double info() {
    return info;
  }

  enum Verdict {
    SOUND,
    TOO_RARE,
    LEFT_OUT
  }

  /** Whole calls have the variance 2p(1 − p), and twice that where they are haploid and doubled. */
  private boolean lacksInformation(Listed carriers, int called, int haploids) {
    long squares = 0;
    units = 0;
    for (int i = carriers.from(); i < carriers.to(); i++) {
      long own = carriers.units()[i];
      units += own;
      squares += own * own;
    }
    double mean = (double) units / UNITS_PER_COPY / called;
    double variance = (double) squares / UNITS_PER_COPY / UNITS_PER_COPY / called - mean * mean;
    double whole = mean * (1 - mean / 2) * (1 + (double) haploids / called);
    info = whole > 0 ? Math.max(0, variance) / whole : Double.NaN;
    return filters.minInfo() > 0 && variance < filters.minInfo() * whole;
  }
}
