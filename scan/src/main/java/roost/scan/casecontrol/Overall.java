package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import roost.scan.sums.Grid;

/** A null model's sums over all of its samples. */
final class Overall {
  /** Σ|r|. */
  final double misses;

  /** The weighted mean of μ. */
  final double typicalChance;

  /** Holds every total over sample lists. */
  final Grid grid;

  /** The most that it does to one. */
  final double gridError;

  /** The information that the levels leave of the covariates, for each unit of weight. */
  final Information spread;

  private final Samples samples;

  Overall(Samples samples, float[] odds) {
    this.samples = samples;
    double weights = 0;
    double chances = 0;
    double sizes = 0;
    double squares = 0;
    for (int slot = 0; slot < samples.slots; slot++) {
      double residual = Odds.residual(odds[slot]);
      double weight = Odds.weight(odds[slot]);
      weights += weight;
      chances += weight * ((odds[slot] > 0 ? 1 : 0) - residual);
      sizes += Math.abs(residual);
      squares += Math.abs(residual) * samples.squaredLengths[slot];
    }
    misses = sizes;
    typicalChance = chances / weights;
    grid = new Grid((int) (squares + 1));
    gridError = grid.step() * samples.lists.size();
    spread = new Information(samples);
  }

  /**
   * Sets the spread from all lists' sums, and returns the covariates that are more than rounding.
   */
  int addUp(ListTotals.Source listSums) {
    BitSet all = new BitSet();
    all.set(0, samples.lists.size());
    ListTotals totals = new ListTotals(samples);
    totals.change(all.stream().toArray(), all, listSums);
    totals.copyTo(spread, samples.newVector());
    Solver solver = new Solver(samples);
    boolean[] wanted = new boolean[spread.size];
    Arrays.fill(wanted, true);
    solver.matrix.set(spread);
    removeRounding(spread, solver.matrix);
    solver.factor(wanted);
    int clear = solver.keptSlopes();

    Arrays.fill(wanted, 0, spread.columns, false);
    solver.matrix.set(spread);
    solver.factor(wanted);
    double weight =
        IntStream.range(spread.columns, spread.size).mapToDouble(spread::diagonal).sum();
    Arrays.setAll(
        spread.values,
        i -> i < spread.columns * spread.stride ? solver.matrix.values[i] / weight : 0);
    return clear;
  }

  /** Takes from a matrix the most that rounding can have added to some totals, in any direction. */
  void removeRounding(Information totals, Information from) {
    for (int i = 0; i < totals.size; i++) {
      from.addToDiagonal(i, -(totals.columns + 1) * (0x1p-21 * totals.diagonal(i) + gridError));
    }
  }
}
