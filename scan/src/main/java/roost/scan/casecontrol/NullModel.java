package roost.scan.casecontrol;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import roost.scan.stats.LogisticFit;
import roost.scan.stats.LogisticFit.Fitted;
import roost.scan.stats.Trait;
import roost.scan.sums.Grid;
import roost.scan.text.DoubleStore;

/** One disease's fit on all of its samples, from which its rows start. Immutable. */
final class NullModel {
  private static final int MOST_WITNESSES = 48;

  final Disease disease;
  final Trait trait;

  /** By slot, as {@link Odds} describes them. */
  final DoubleStore.StoredFloats odds;

  final DoubleStore.StoredFloats listSums;
  final DoubleStore.StoredFloats members;
  final int[] drawEnds;

  /** Of the three stored arrays. */
  final long bytes;

  /** Σ|r|. */
  final double misses;

  /** The information that the levels leave of the covariates, for each unit of weight. */
  final Information spread;

  /** The weighted mean of μ. */
  final double typicalChance;

  /** The most that the grid has done to a total over sample lists. */
  final double gridError;

  /**
   * The covariates that aren't redundant among all samples, and among those whose outcome varies.
   */
  final int slopes;

  final int varyingSlopes;

  /** Some samples whose outcome is certain, if they keep a covariate from being redundant. */
  final int[] witnesses;

  /** The slots whose log odds pass {@link Odds#DEPTH}, and by how much. */
  private final int[] deepSlots;

  private final double[] excesses;

  NullModel(Disease disease, Samples samples, float[] luck, DoubleStore store, Runnable progress)
      throws IOException {
    this.disease = disease;
    double[] outcomes = disease.outcomes().get();
    int[] slots =
        IntStream.range(0, samples.slots).filter(s -> !Double.isNaN(outcomes[s])).toArray();
    trait = Trait.ofDisease(disease.index(), disease.name(), slots.length, disease.rank());
    Fitted fit =
        LogisticFit.fitPhenotype(
            samples.raw, slots, disease.rank(), outcomes, disease.offsets(), progress);
    float[] own = new float[samples.slots];
    double weights = 0;
    double chances = 0;
    double sizes = 0;
    double squares = 0;
    for (int i = 0; i < slots.length; i++) {
      int slot = slots[i];
      boolean isCase = outcomes[slot] > 0;
      own[slot] =
          fit.certain().get(i)
              ? Odds.ofCertain(isCase, fit.leverage(i))
              : Odds.of(isCase, fit.logOdds()[i]);
      double residual = Odds.residual(own[slot]);
      weights += Odds.weight(own[slot]);
      chances += Odds.weight(own[slot]) * (outcomes[slot] - residual);
      sizes += Math.abs(residual);
      squares += Math.abs(residual) * samples.squaredLengths[slot];
    }
    misses = sizes;
    typicalChance = chances / weights;
    int[] deep =
        IntStream.range(0, slots.length)
            .filter(i -> Math.abs(fit.logOdds()[i]) > Odds.DEPTH && !fit.certain().get(i))
            .toArray();
    deepSlots = Arrays.stream(deep).map(i -> slots[i]).toArray();
    excesses =
        Arrays.stream(deep).mapToDouble(i -> Math.abs(fit.logOdds()[i]) - Odds.DEPTH).toArray();

    Grid grid = new Grid((int) squares + 1);
    gridError = grid.step() * samples.lists.size();
    float[] sums = new ListTotals(samples).sumEachList(own, grid);
    int[] certain = fit.certain().stream().map(i -> slots[i]).toArray();
    spread = withinLevels(samples, sums);
    int clear = clearSlopes(samples, sums);
    long levels =
        Arrays.stream(slots)
            .map(samples.design::level)
            .collect(BitSet::new, BitSet::set, BitSet::or)
            .cardinality();
    boolean spanned = clear == samples.raw.columns() || clear + levels == disease.rank();
    slopes = spanned ? clear : samples.raw.slopesAmong(slots, progress);
    varyingSlopes =
        slopes == clear || certain.length == 0
            ? slopes
            : samples.raw.slopesAmong(
                Arrays.stream(slots).filter(slot -> Odds.varies(own[slot])).toArray(), progress);
    witnesses =
        Arrays.stream(certain)
            .filter(slot -> varyingSlopes < slopes && luck[slot] * certain.length < MOST_WITNESSES)
            .toArray();

    Draws draws = Draws.of(slots, own, fit, luck);
    drawEnds = draws.ends();
    bytes = Float.BYTES * ((long) own.length + sums.length + draws.members().length);
    odds = store.add(own);
    listSums = store.add(sums);
    members = store.add(draws.members());
  }

  private static Solver ofAllLists(Samples samples, float[] sums) {
    BitSet all = new BitSet();
    all.set(0, samples.lists.size());
    ListTotals totals = new ListTotals(samples);
    totals.change(all.stream().toArray(), all, sums, totals.starts());
    Solver solver = new Solver(samples);
    totals.copyTo(solver.matrix, samples.newVector());
    return solver;
  }

  private static Information withinLevels(Samples samples, float[] sums) {
    Solver solver = ofAllLists(samples, sums);
    Information total = solver.matrix;
    boolean[] wanted = new boolean[total.size];
    Arrays.fill(wanted, total.columns, total.size, true);
    solver.factor(wanted);
    double weight = IntStream.range(total.columns, total.size).mapToDouble(total::diagonal).sum();
    Arrays.setAll(
        total.values, i -> i < total.columns * total.stride ? total.values[i] / weight : 0);
    return total;
  }

  /** The covariates that are more than rounding in the sums of all lists. */
  private int clearSlopes(Samples samples, float[] sums) {
    Solver solver = ofAllLists(samples, sums);
    removeRounding(solver.matrix, solver.matrix);
    boolean[] wanted = new boolean[solver.matrix.size];
    Arrays.fill(wanted, true);
    solver.factor(wanted);
    return solver.keptSlopes();
  }

  /** Takes from a matrix the most that rounding can have added to some totals, in any direction. */
  void removeRounding(Information totals, Information from) {
    for (int i = 0; i < totals.size; i++) {
      from.addToDiagonal(i, -(totals.columns + 1) * (0x1p-21 * totals.diagonal(i) + gridError));
    }
  }

  /** How far a slot's log odds lie beyond those that its {@link Odds} hold. */
  float excess(int slot) {
    int place = Arrays.binarySearch(deepSlots, slot);
    return place < 0 ? 0 : (float) excesses[place];
  }
}
