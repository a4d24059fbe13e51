package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import roost.scan.exact.Odds;
import roost.scan.exact.WholeFit;
import roost.scan.stats.Vectors;
import roost.scan.sums.Grid;
import roost.scan.sums.Layout;

/** A null model's sums over all of its samples. */
final class Overall {
  /** The variance that the slopes give a far sample's log odds. */
  private static final double FAR_SPREAD = 0.5;

  private static final int FEW_LEVELS = 32;

  final int usable;

  /** Σ|r|. */
  final double misses;

  /** Σw. */
  final double weight;

  /** The weighted mean of μ. */
  final double typicalChance;

  /** √Σw(μ − that)². */
  final double chanceLength;

  /**
   * Firth's penalty adds w times p = (½ − μ)xᵀH⁻¹x to each residual. These are Σwp, and the root of
   * the weighted squares of p around its mean.
   */
  final double penaltyPull;

  final double penaltyLength;

  /** No spread is more than this times the squared length of its covariates. */
  final double steepest;

  /** The weighted regression of μ, less its mean, on the covariates and levels. */
  final double[] chanceSlopes;

  /** Holds every total over sample lists. */
  final Grid grid;

  /** The most that it does to one. */
  final double gridError;

  /** The information that the levels leave of the covariates, for each unit of weight. */
  final Information spread;

  /** Whether a sample whose outcome is certain lies so far out that it could sway Firth's fit. */
  boolean hasFarCertain;

  /** Σwxxᵀ, in the places of {@link Layout}. With many levels it is not worth its heap. */
  final double[] matrix;

  private final Samples samples;

  /** Takes the fit's weights by slot. */
  Overall(Samples samples, WholeFit fit, float[] weights) {
    this.samples = samples;
    float[] odds = fit.odds();
    int count = 0;
    double sizes = 0;
    double squares = 0;
    double weight = 0;
    double halves = 0;
    double squaredWeights = 0;
    double pulls = 0;
    double squaredPulls = 0;
    float most = 0;
    for (int slot = 0; slot < odds.length; slot++) {
      float own = weights[slot];
      count += odds[slot] == 0 ? 0 : 1;
      if (own > 0) {
        float missed = Math.abs(odds[slot]) / (1 + Math.abs(odds[slot]));
        float fromHalf = odds[slot] > 0 ? missed - 0.5f : 0.5f - missed;
        float pull = fromHalf * fit.spreads()[slot];
        if (fit.spreads()[slot] > most * samples.squaredLengths[slot]) {
          most = fit.spreads()[slot] / samples.squaredLengths[slot];
        }
        sizes += missed;
        squares += missed * samples.squaredLengths[slot];
        weight += own;
        halves += own * fromHalf;
        squaredWeights += own * fromHalf * fromHalf;
        pulls += own * pull;
        squaredPulls += own * pull * pull;
      }
    }
    usable = count;
    this.weight = weight;
    misses = sizes;
    typicalChance = 0.5 - halves / weight;
    chanceLength =
        Math.sqrt(Math.max(0, squaredWeights - halves * halves / weight) + 1e-7 * weight);
    steepest = Leverages.MARGIN * most;
    penaltyPull = pulls;
    penaltyLength = Math.sqrt(Math.max(0, squaredPulls - pulls * pulls / weight));
    grid = new Grid((int) (squares + 1));
    gridError = grid.step() * samples.lists.size();
    spread = new Information(samples);
    matrix =
        samples.levels > FEW_LEVELS
            ? new double[0]
            : Layout.allocate(samples.design.layout().sampleSums());
    chanceSlopes = samples.newVector();
  }

  /** Sets the rest from Σwxxᵀ. */
  void finish(Information whole, WholeFit fit, float[] weights) {
    if (matrix.length > 0) {
      whole.copyTo(samples.design.layout(), matrix);
    }
    spread.set(whole);
    Solver solver = new Solver(samples);
    boolean[] wanted = new boolean[spread.size];
    Arrays.fill(wanted, true);
    solver.matrix.set(spread);
    removeRounding(spread::diagonal, gridError, solver.matrix);
    solver.factor(wanted);
    hasFarCertain = fit.hasCertain() && anyCertainIsFar(solver, Odds.certainSlots(fit.odds()));

    solver.solve(chanceProducts(fit.odds(), weights), false, chanceSlopes);
    Arrays.fill(wanted, 0, spread.columns, false);
    solver.matrix.set(spread);
    solver.factor(wanted);
    double weight =
        IntStream.range(spread.columns, spread.size).mapToDouble(spread::diagonal).sum();
    Arrays.setAll(
        spread.values,
        i -> i < spread.columns * spread.stride ? solver.matrix.values[i] / weight : 0);
  }

  private double[] chanceProducts(float[] odds, float[] weights) {
    float[] factors = new float[odds.length];
    float typical = (float) typicalChance;
    for (int slot = 0; slot < odds.length; slot++) {
      float ifControl = 1 / (1 + Math.abs(odds[slot]));
      factors[slot] = weights[slot] * ((odds[slot] > 0 ? ifControl : 1 - ifControl) - typical);
    }
    double[] sums = samples.tiles.sum(factors);
    double[] products = Arrays.copyOf(sums, sums.length + 1);
    System.arraycopy(sums, samples.slopes, products, samples.slopes + 1, samples.levels);
    products[samples.slopes] = 0;
    return products;
  }

  /** How the chances differ at a row's own fit. */
  Unlisted.Chances chancesAfter(NullShift shift) {
    double usualWeight = typicalChance * (1 - typicalChance);
    return new Unlisted.Chances(
        typicalChance, chanceLength * (1 + shift.longestMove) + usualWeight * shift.length);
  }

  private boolean anyCertainIsFar(Solver total, int[] certain) {
    double[] levelWeights =
        IntStream.range(spread.columns, spread.size).mapToDouble(spread::diagonal).toArray();
    double[] spreads = new double[certain.length];
    double[] direction = samples.newVector();
    double weight = Arrays.stream(levelWeights).sum();
    for (int j = 0; j < samples.slopes; j++) {
      total.adjusted(j, direction);
      double intercept =
          Vectors.dot(levelWeights, Arrays.copyOfRange(direction, spread.columns, spread.size))
              / weight;
      for (int i = 0; i < certain.length; i++) {
        double left = intercept;
        for (int k = 0; k <= j; k++) {
          left += direction[k] * samples.covariates[certain[i] * samples.slopes + k];
        }
        spreads[i] += left * left * total.inversePivot(j);
      }
    }
    return Arrays.stream(spreads).anyMatch(own -> own > FAR_SPREAD);
  }

  /**
   * Takes from a matrix the most that rounding can have added to some totals, in any direction.
   *
   * @param diagonals those of the totals
   * @param error what each may be off by, whatever its size
   */
  static void removeRounding(IntToDoubleFunction diagonals, double error, Information from) {
    for (int i = 0; i < from.size; i++) {
      from.addToDiagonal(i, -(from.columns + 1) * (0x1p-21 * diagonals.applyAsDouble(i) + error));
    }
  }
}
