package roost.scan.casecontrol;

import java.util.Optional;
import java.util.function.DoubleFunction;
import roost.scan.carriers.NullRow;
import roost.scan.carriers.Others;
import roost.scan.carriers.Terms;
import roost.scan.stats.Lattice;
import roost.scan.stats.Vectors;

/**
 * A try at a variant's tails that measures what a plain one has only bounded: what the covariates
 * explain of each term, and what they add to Firth's penalty. Where ancestries cluster, those
 * bounds are far too wide. See journal/dear-rows.md.
 */
final class MeasuredRow implements NullRow {
  private final NullRow plain;
  private final GatheredTerms terms;
  private final Score score;
  private final NullShift shift;
  private final Overall overall;
  private final Others others;
  private final double variance;

  /** The row's spreads over the disease's, as the weights of their samples suggest. */
  private final double widening;

  /**
   * @param unlisted describes the others, from their variance
   */
  MeasuredRow(
      NullRow plain,
      GatheredTerms terms,
      Score score,
      NullShift shift,
      Overall overall,
      DoubleFunction<Others> unlisted) {
    this.plain = plain;
    this.terms = terms;
    this.score = score;
    this.shift = shift;
    this.overall = overall;
    others = unlisted.apply(Math.max(0, score.firstVariance - terms.firstSquares));
    variance = terms.squares + others.variance();
    widening = overall.weight / score.weight;
  }

  @Override
  public double score() {
    return score.score;
  }

  @Override
  public double variance() {
    return variance;
  }

  /** The terms have the row's own weights, so only the others' part of V is in doubt. */
  @Override
  public Errors errors() {
    Errors rough = plain.errors();
    // No weight changes by more than so many times its first order.
    double growth =
        shift.longestMove > 0 ? StrictMath.expm1(shift.longestMove) / shift.longestMove : 1;
    double ofWeights =
        Math.min(
            growth * shift.length * Math.sqrt(others.fourths()),
            score.varianceError + Math.abs(variance - score.variance));
    return new Errors(
        rough.score(),
        0,
        rough.variance() + ofWeights,
        shift.error,
        score.regressionError,
        rough.stride());
  }

  @Override
  public Penalty penalty() {
    return plain.penalty();
  }

  @Override
  public Others others() {
    return others;
  }

  /** The matrix still has the uncalled. */
  @Override
  public Products productsOf(Terms own) {
    double[] pulls = terms.sum(own.pulls);
    double[] shares = terms.sum(own.shares);
    double pulled = shift.squaredLength(pulls);
    double shared = shift.squaredLength(shares);
    Vectors.addScaled(pulls, 1, shares);
    double mixed = (shift.squaredLength(pulls) - pulled - shared) / 2;
    double further = 1 / Math.sqrt(1 - shift.lost) - 1;
    return new Products(
        mixed, pulled, shared, further * Math.sqrt(pulled), further * Math.sqrt(shared));
  }

  /** The spreads are the disease's, and differ from the row's as its samples and weights do. */
  @Override
  public Optional<Pull> pullOfTerms(double effect) {
    GatheredTerms.Pulls sums = terms.pullsAt(effect);
    double mean = overall.penaltyPull / score.weight;
    double share =
        Math.max(shift.inflation / (1 - shift.lost) / widening - 1, 1 - 1 / widening)
            + widening * sums.reweighed();
    double ofOthers = Math.abs(mean) * Math.sqrt(score.weight * others.variance());
    return Optional.of(
        new Pull(
            widening * sums.pull() - mean * sums.adjusted(),
            share * (widening * sums.gross() + ofOthers) + widening * sums.moved()));
  }

  @Override
  public boolean listsAll() {
    return plain.listsAll();
  }

  @Override
  public boolean isWhole() {
    return plain.isWhole();
  }

  @Override
  public boolean addOthers(Lattice lattice) {
    return plain.addOthers(lattice);
  }

  @Override
  public double farthest() {
    return shift.inflation * Leverages.MARGIN * terms.farthest;
  }
}
