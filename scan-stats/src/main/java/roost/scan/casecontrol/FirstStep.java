package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.stats.Vectors.dot;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first tier: U and V from a row's sums and one {@link NullShift step}, with no pass over any
 * samples. With g′ as g less its {@link Baseline}, and a′ = Σwg′x, what the step leaves undone
 * reaches U only through a′ and through the curvature of μ. It is reused.
 */
final class FirstStep {
  /** No g̃ is much larger. */
  private static final double MOST_COPIES = 2;

  final Score score;
  final NullShift shift;

  final RowSums sums;

  /** The caller sets it to H⁻¹ times what {@link #prepare} gave. */
  final double[] solved;

  private final Samples samples;
  private final CopyClasses classes = new CopyClasses();

  /** Σwgx, in which the uncalled have their baseline. */
  private final double[] products;

  private final double[] scratch;

  /** V before the step changes the weights, and what rounding may have done to it and to U. */
  private double variance;

  private double varianceRounding;
  private double scoreRounding;

  /** The length of a′, or a bound on it if it is not known. */
  private double unfitted;

  private boolean knowsProducts;

  /** The lengths of g's regression, with and without its mean. */
  double explained;

  private double explainedBySlopes;

  /** The carriers' {@link PanelTile#BENDS}, times g². */
  private double bend;

  /** Whether V follows the step, which needs whole calls. */
  private boolean follows;

  private boolean hasBaseline;

  /** Bounds Σwg̃²d². */
  private double squaredMoves;

  /** For the disease in one lane of the information. */
  FirstStep(Samples samples, StripInformation information, int lane, PlainSquares plain) {
    this.samples = samples;
    sums = new RowSums(samples);
    score = new Score(samples);
    shift = new NullShift(samples, information, lane, plain);
    products = samples.newVector();
    solved = samples.newVector();
    scratch = samples.newVector();
  }

  /** Takes a row that has been counted, and gives the products of g that it needs solved. */
  double[] prepare(RowSource source) {
    PanelSums.OfVariant own = source.panel();
    int lane = source.lane();
    boolean isBaselined = source.row().genotype().baseline != null;
    if (isBaselined) {
      sums.setProducts(source.totals(), own, lane, source.row());
    } else {
      sums.setGradient(source.totals(), own, lane, source.row());
    }
    if (source.dense() != null) {
      return source.dense().drawnProducts;
    }
    Arrays.fill(products, 0);
    own.carriers.addProducts(1.0 / UNITS_PER_COPY, lane, products);
    score.weightedCopies = ofLevels(products);
    if (isBaselined) {
      own.uncalledBaseline.addProducts(1, lane, products);
    }
    return products;
  }

  /** Follows {@link NullShift#take}, and returns whether the score fits the accuracy. */
  boolean test(RowSource source, Leverages leverages) {
    return source.dense() == null
        ? test(source.row(), leverages, source.panel(), source.lane())
        : test(source.row(), leverages, source.dense());
  }

  /** From the sums over a variant's carriers. */
  private boolean test(Row row, Leverages leverages, PanelSums.OfVariant own, int lane) {
    double perUnit = 1.0 / UNITS_PER_COPY;
    double[] baseline = row.genotype().baseline;
    score.weight = shift.calledWeight;
    score.weightedSquares = own.carriers.total(SlotSums.SQUARES, lane) * perUnit * perUnit;
    double squares = score.weightedSquares;
    if (baseline != null) {
      squares += own.uncalledBaseline.total(SlotSums.SQUARES, lane);
    }
    System.arraycopy(solved, 0, score.regression, 0, solved.length);
    setRegression(baseline);
    variance = squares - explained * explained;
    score.score = sums.gradient[samples.slopes] - dot(products, shift.step);
    bend = own.carriers.total(SlotSums.SWAY, lane) * perUnit * perUnit;

    double gross = sums.grossLength(score.regression) + Math.sqrt(squares);
    varianceRounding = 2 * SlotSums.ROUNDING * gross * gross;
    scoreRounding =
        sums.scoreRounding
            + sums.gradientRounding(score.regression)
            + 2 * SlotSums.ROUNDING * gross * sums.grossLength(shift.step);
    knowsProducts = true;
    follows = row.genotype().isWhole();
    return finish(row, leverages);
  }

  private void setRegression(double @Nullable [] baseline) {
    double squared = Math.max(0, dot(products, score.regression));
    double total = ofLevels(products);
    explained = Math.sqrt(squared);
    explainedBySlopes = Math.sqrt(Math.max(0, squared - total * total / shift.weight));
    hasBaseline = baseline != null;
    unfitted = explained;
    if (baseline != null) {
      sums.present.multiply(baseline, scratch);
      double left = squared - 2 * dot(products, baseline) + dot(scratch, baseline);
      unfitted = Math.sqrt(Math.abs(left));
    }
  }

  /** The same from two products a sample, and a draw that shows a′ to be small. */
  private boolean test(Row row, Leverages leverages, DenseScores.Sums dense) {
    double[] baseline = requireNonNull(row.genotype().baseline);
    variance = dense.squares;
    score.score = dense.score;
    unfitted =
        Math.sqrt(Math.max(0, dot(dense.drawnProducts, solved)))
            + DenseScores.DRAW_FIGURE * Math.sqrt(shift.inflation * variance);
    System.arraycopy(baseline, 0, score.regression, 0, baseline.length);
    sums.present.multiply(baseline, products);
    score.weight = shift.weight; // The uncalled are in these products, with their baseline.
    score.weightedCopies = ofLevels(products);
    score.weightedSquares = variance + dot(products, baseline);

    double rounded =
        DenseScores.ROUNDING * Math.sqrt(variance)
            + (samples.slopes + 4) * 0x1p-24 * sums.grossLength(baseline);
    varianceRounding = 2 * rounded * Math.sqrt(variance);
    scoreRounding = rounded * Math.sqrt(leverages.pearson());
    bend = Double.POSITIVE_INFINITY;
    knowsProducts = false;
    hasBaseline = true;
    follows = false;
    return finish(row, leverages);
  }

  double ofLevels(double[] vector) {
    double total = 0;
    for (int i = samples.slopes + 1; i < vector.length; i++) {
      total += vector[i];
    }
    return total;
  }

  private boolean finish(Row row, Leverages leverages) {
    score.rank = leverages.rank();
    double change = follows ? changeOfVariance(row) : 0;
    score.variance = variance + change;
    System.arraycopy(shift.step, 0, score.shift, 0, shift.step.length);
    score.firstVariance = variance;
    BooleanSupplier fits = () -> fits(leverages, change);
    // For a rare variant, the second step costs less than narrowing the bounds.
    boolean fitsAtOnce = fits.getAsBoolean();
    if (fitsAtOnce || row.genotype().rare) {
      return fitsAtOnce;
    }
    return (shift.tighten(row) && fits.getAsBoolean())
        || (shift.mayPass(fits) && shift.narrow(row) && fits.getAsBoolean());
  }

  private double changeOfVariance(Row row) {
    classes.set(score.weight, score.weightedCopies, score.weightedSquares);
    double sign = 1 - 2 * row.model().overall().typicalChance;
    return sign * classes.change(ofLevels(sums.gradient), dot(products, shift.step));
  }

  private boolean fits(Leverages leverages, double change) {
    if (!(variance > 0) || !shift.bound(leverages)) {
      return false;
    }
    double length = shift.length;
    double ofMoments = Math.sqrt(variance + unfitted * unfitted) * shift.rootQuartic;
    double ofCarriers = length * length * carriersLeverage();
    double curved = follows && !hasBaseline ? Math.min(ofMoments, ofCarriers) : ofMoments;

    score.scoreError =
        unfitted * (knowsProducts ? shift.error : length)
            + shift.curvature * curved
            + scoreRounding;
    double unexplained = unfitted * unfitted * (knowsProducts ? shift.lost : 1) / (1 - shift.lost);
    score.varianceError =
        unexplained + errorOfWeights(leverages, Math.abs(change)) + varianceRounding;
    double ofWeights =
        2
            * shift.longestMove
            * score.weightedCopies
            * Math.sqrt(shift.inflation * leverages.farthest());
    score.regressionError = Math.sqrt(unexplained) + Math.min(Math.sqrt(squaredMoves), ofWeights);
    return score.fits();
  }

  /** Bounds Σwg²xᵀH⁻¹x. */
  double carriersLeverage() {
    return 2 * shift.inflation * bend;
  }

  /** The error figure of how V changes with the weights, of which so much was allowed for. */
  private double errorOfWeights(Leverages leverages, double change) {
    double length = shift.length;
    double rootQuartic = Math.sqrt(shift.anyQuartic(leverages));
    double rootLeverage = Math.sqrt(carriersLeverage()) + rootQuartic * explained;
    double rootFourths = follows ? classes.rootFourths() : MOST_COPIES * Math.sqrt(variance);
    // Three bounds on Σwg̃²d². The second order goes with that, also through the regression.
    double ofCarriers = length * length * rootLeverage * rootLeverage;
    double ofAny =
        Math.min(rootFourths * shift.rootQuartic, shift.longestMove * shift.longestMove * variance);
    squaredMoves = Math.min(ofCarriers, ofAny);
    double factor =
        shift.curvature * (1 + 2 * (follows ? Math.min(1, rootLeverage * rootLeverage) : 1));
    double unfollowed =
        change
            + Math.min(Math.sqrt(variance * squaredMoves), length * rootFourths)
            + factor * squaredMoves;
    if (!follows) {
      return unfollowed;
    }
    // The bend holds both the carriers' leverages and how their chances differ.
    double ofChances = length * Math.sqrt(shift.inflation) * bend;
    double bent = Math.min(Math.max(ofChances, factor * ofCarriers), ofChances + factor * ofAny);
    double ofRegression =
        explainedBySlopes
            * (2 * Math.sqrt(squaredMoves) + explainedBySlopes * length * rootQuartic);
    double ofClasses = classes.error(shift.error, explainedBySlopes, length, carriersLeverage());
    return Math.min(unfollowed, bent + ofRegression + ofClasses);
  }
}
