package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Tiles;
import roost.scan.rows.Budget;
import roost.scan.stats.Basis;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;
import roost.scan.sums.SampleLists;
import roost.scan.tails.Features;

/**
 * The covariates of null models: the table's, and perhaps an intercept for each of some strata. A
 * design's slots are in the order of its levels, so a frame numbers the samples in its own way. The
 * <em>plain</em> frame has no strata, and the study's slots. Thread-safe.
 */
final class Frame {
  final RawCovariates covariates;

  private final Frame plain;
  private final Strata strata;
  private final Budget budget;

  /** The study's slot for each of its own, and the reverse. */
  private final int[] studySlots;

  private final int[] ownSlots;
  private final double reach;
  private final Map<Usable, BitSet> usables = new ConcurrentHashMap<>();

  private @Nullable Features features;
  private @Nullable Tiles tiles;

  /** The plain one. */
  Frame(RawCovariates covariates, Budget budget) {
    this.covariates = covariates;
    this.budget = budget;
    plain = this;
    studySlots = IntStream.range(0, covariates.design().slots()).toArray();
    ownSlots = studySlots;
    strata = new Strata(studySlots.length, _ -> 0);
    reach = reachOf(covariates.design());
  }

  /**
   * Of the strata and the table's levels, the more numerous get intercepts, and the others columns.
   */
  private Frame(Frame plain, Strata strata, Runnable progress) {
    this.plain = plain;
    this.strata = strata;
    budget = plain.budget;
    Design table = plain.covariates.design();
    boolean absorbs = strata.count() >= table.layout().levels();
    IntUnaryOperator level = absorbs ? strata::of : table::level;
    IntUnaryOperator other = absorbs ? table::level : strata::of;
    studySlots =
        IntStream.range(0, table.slots())
            .mapToLong(slot -> (long) level.applyAsInt(slot) << Integer.SIZE | slot)
            .sorted()
            .mapToInt(key -> (int) key)
            .toArray();
    ownSlots = new int[studySlots.length];
    char[] levels = new char[studySlots.length];
    for (int slot = 0; slot < levels.length; slot++) {
      ownSlots[studySlots[slot]] = slot;
      levels[slot] = (char) level.applyAsInt(studySlots[slot]);
    }
    Basis basis = new Basis(levels);
    List<RawCovariates.Column> kept = new ArrayList<>();
    int[] order = studySlots;
    for (RawCovariates.Column column :
        plain.columnsWith(other, Math.min(strata.count(), table.layout().levels()))) {
      if (basis.add(column.of(order))) {
        kept.add(slots -> column.of(Arrays.stream(slots).map(slot -> order[slot]).toArray()));
      }
      progress.run();
    }
    SampleLists all = new SampleLists(levels.length, List.of(plain.studySlots));
    covariates = new RawCovariates(basis.design(), all, kept, budget.design(), budget.ranks());
    reach = reachOf(covariates.design());
  }

  private List<RawCovariates.Column> columnsWith(IntUnaryOperator level, int levels) {
    return IntStream.range(1 - levels, covariates.columns())
        .<RawCovariates.Column>mapToObj(
            j ->
                j >= 0
                    ? covariates.column(j)
                    : slots ->
                        Arrays.stream(slots)
                            .mapToDouble(slot -> level.applyAsInt(slot) == -j ? 1 : 0)
                            .toArray())
        .toList();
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

  /** One with finer strata, or this one if it tells those apart already. */
  Frame with(Strata finer, Runnable progress) {
    if (levelsTellApart(finer)) {
      return this;
    }
    Frame made =
        plain.covariates.withRoom(
            2L * Double.BYTES * studySlots.length * plain.covariates.columns(),
            progress,
            () -> new Frame(plain, finer, progress));
    return made.terms() > terms() ? made : this;
  }

  private boolean levelsTellApart(Strata finer) {
    Design design = covariates.design();
    return IntStream.range(1, studySlots.length)
        .allMatch(
            slot ->
                design.level(slot) != design.level(slot - 1)
                    || finer.of(studySlots[slot]) == finer.of(studySlots[slot - 1]));
  }

  private int terms() {
    return covariates.design().layout().slopes() + covariates.design().layout().levels();
  }

  /** Made on first use. */
  synchronized Features features() {
    if (features == null) {
      features = new Features(covariates);
    }
    return features;
  }

  /** Made on first use. */
  synchronized Tiles tiles() {
    if (tiles == null) {
      tiles = new Tiles(covariates);
    }
    return tiles;
  }

  boolean isPlain() {
    return strata.count() <= 1;
  }

  int studySlotOf(int slot) {
    return studySlots[slot];
  }

  int slotOf(int studySlot) {
    return ownSlots[studySlot];
  }

  /** A new set, from one of the study's slots. */
  BitSet slotsOf(BitSet ofStudy) {
    BitSet own = new BitSet();
    ofStudy.stream().forEach(slot -> own.set(ownSlots[slot]));
    return own;
  }

  /** A new set. */
  BitSet slotsOf(Usable usable) {
    return isPlain()
        ? usable.slots()
        : (BitSet) usables.computeIfAbsent(usable, _ -> slotsOf(usable.slots())).clone();
  }

  /** By its own slots, the values that another frame has by its. */
  float[] valuesFrom(Frame other, float[] values) {
    float[] own = new float[studySlots.length];
    for (int slot = 0; slot < own.length; slot++) {
      own[slot] = values[other.ownSlots[studySlots[slot]]];
    }
    return own;
  }

  /** Puts values by its own slots in the order of the study's. */
  void copyByStudySlot(float[] values, float[] into) {
    if (equals(plain)) {
      System.arraycopy(values, 0, into, 0, values.length);
      return;
    }
    for (int slot = 0; slot < values.length; slot++) {
      into[studySlots[slot]] = values[slot];
    }
  }

  /** As {@link #valuesFrom}, for small numbers. */
  byte[] bytesFrom(Frame other, IntUnaryOperator values) {
    byte[] own = new byte[studySlots.length];
    for (int slot = 0; slot < own.length; slot++) {
      own[slot] = (byte) values.applyAsInt(other.ownSlots[studySlots[slot]]);
    }
    return own;
  }

  /** How many strata some of its slots are in. */
  int strataAmong(BitSet slots) {
    BitSet found = new BitSet();
    slots.stream().forEach(slot -> found.set(strata.of(studySlots[slot])));
    return found.cardinality();
  }

  /** A bound on the size of what some coefficients predict for any slot. */
  double mostPredicted(double[] coefficients) {
    double squares = 0;
    double intercept = 0;
    for (int j = 0; j < coefficients.length; j++) {
      if (j < covariates.design().layout().slopes()) {
        squares += coefficients[j] * coefficients[j];
      } else {
        intercept = Math.max(intercept, Math.abs(coefficients[j]));
      }
    }
    return intercept + reach * Math.sqrt(squares);
  }
}
