package roost.scan.carriers;

import roost.scan.exact.Series;
import roost.scan.exact.Tilts;
import roost.scan.stats.Exponential;
import roost.scan.stats.FewCarriers;
import roost.scan.stats.Lattice;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.Saddlepoint.Tails;
import roost.scan.stats.Shortcuts;
import roost.scan.stats.Stride;

/**
 * One try at a row's P and effect. The log odds move along the adjusted genotype alone, and what
 * the covariates would then do is one further step, or an error figure. NaN fits nothing.
 */
public final class CarrierTails implements Saddlepoint.Cumulants {
  /** How a try ended. */
  public enum Verdict {
    SETTLED,
    /** An error figure is too large. */
    DOUBTED,
    /** Its P is so small that it needs an exact fit. */
    HIT
  }

  private static final double LN_10 = StrictMath.log(10);

  /** The methods for P differ among themselves, so this may use only so much of its tolerance. */
  private static final double P_SHARE = 0.7;

  /** The same for the effect and its standard error. */
  private static final double EFFECT_SHARE = 0.9;

  /** In standard errors. */
  private static final double PRECISION = 0.01;

  /** With less V at Firth's fit, or less of it in the curvature, it may be on a ridge. */
  private static final double LEAST_INFORMATION = 0.05;

  private static final double LEAST_CURVATURE = 0.5;

  private final NullRow row;
  private final Terms terms;
  private final Tilts tilts;
  private final Tilts.Moments moments;
  private final Others others;
  private final NullRow.Errors errors;
  private final NullRow.Penalty penalty;
  private final Series series;
  private final double stride;

  /** The row's own figure, and how far the terms and the others are from adding up to its V. */
  private final double varianceError;

  /** Firth's effect along the genotype, and the cumulant function there. */
  private final double effect;

  private final double[] atEffect;
  private final NullRow.Products products;

  /** Bounds on the lengths of all samples' p and c, as in {@link NullRow#productsOf}. */
  private final double pull;

  private final double share;

  public CarrierTails(NullRow row, Terms terms, Tilts tilts) {
    this.row = row;
    this.terms = terms;
    this.tilts = tilts;
    moments = tilts.moments(terms.logOdds, terms.adjusted, terms.length);
    others = row.others();
    errors = row.errors();
    varianceError =
        errors.variance() + Math.abs(moments.squares() + others.variance() - row.variance());
    penalty = row.penalty();
    series = new Series(this::sum, Math.max(moments.reach(), Math.abs(others.skew())));
    stride = findStride();
    double score = row.score();
    double start = StrictMath.log1p(stride * Math.abs(score) / row.variance()) / stride;
    effect = series.effect(score, 1 + penalty.growth(), Math.copySign(start, score), PRECISION);
    atEffect = series.at(effect);
    tilts.bend(effect, terms.logOdds, terms.adjusted, terms.length, terms.pulls, terms.shares);
    products = row.productsOf(terms);
    pull = Math.sqrt(products.pulled()) + products.furtherPull() + others.pullAt(effect);
    share = Math.sqrt(products.shared()) + products.furtherShare() + others.shareAt(effect);
  }

  private double[] sum(double t) {
    double[] derivatives = tilts.at(t, terms.logOdds, terms.adjusted, terms.length);
    others.addTo(derivatives, t);
    return derivatives;
  }

  /** Where the others hold most of V, it is only a guess, which {@link #errorAt} allows for. */
  private double findStride() {
    if (!listsMost()) {
      return 1;
    }
    double cubes = others.variance() * Math.abs(others.skew());
    double ratio =
        (moments.fourths() + cubes * Math.abs(others.skew())) / (moments.cubes() + cubes);
    double odd = row.listsAll() ? 0 : Double.POSITIVE_INFINITY;
    for (int i = 0; ratio > 1 && i < terms.length && Stride.longest(odd, row.variance()) > 1; i++) {
      double odds = Exponential.of(-Math.abs(terms.logOdds[i]));
      odd += Stride.isOdd(terms.copies[i]) ? odds / (1 + odds) / (1 + odds) : 0;
    }
    return Math.min(ratio, Stride.longest(odd, row.variance()));
  }

  private boolean listsMost() {
    return moments.squares() > others.variance();
  }

  /** Takes a result that has its score. Above {@code maxLog10P} it needs no effect. */
  public Verdict finish(double maxLog10P, Result result) {
    Tails tails = tails();
    if (!(tails.error() <= P_SHARE * Shortcuts.accuracyOf(tails.log10P()))) {
      return Shortcuts.isSurelyHit(tails.log10P() + tails.error()) ? Verdict.HIT : Verdict.DOUBTED;
    }
    if (!Shortcuts.mayGive(tails.log10P() - tails.error())) {
      return Verdict.HIT;
    }
    result.setLog10P(tails.log10P());
    return !Reporting.needsEffect(tails.log10P(), maxLog10P) || setEffect(result)
        ? Verdict.SETTLED
        : Verdict.DOUBTED;
  }

  private Tails tails() {
    FewCarriers few = new FewCarriers();
    boolean areFew = row.listsAll();
    for (int i = 0; areFew && i < terms.length; i++) {
      areFew =
          terms.copies[i] == 0
              || few.add(terms.copies[i], terms.outcomes[i] > 0, Exponential.of(terms.logOdds[i]));
    }
    if (!areFew || !few.giveP(row.variance())) {
      return new Saddlepoint(this, row.variance()).tails(row.score());
    }
    // A far tail that starts at an outcome gains or loses it with the least change.
    double shift = errors.score() + Math.abs(few.score() - row.score());
    double ofEdge = Math.abs(few.log10P(-shift) - few.log10P(shift));
    double move = errors.logOdds() * Math.sqrt(row.farthest());
    return new Tails(few.log10P(0), ofEdge + move * (Math.abs(row.score()) + 1) / LN_10);
  }

  @Override
  public Saddlepoint.Point at(double t) {
    double[] k = series.at(t);
    return new Saddlepoint.Point(k[0], k[1], k[2]);
  }

  /** The factor before the exponential goes with the curvature. */
  @Override
  public double errorAt(double t) {
    double size = Math.abs(t);
    double strideError =
        errors.stride() * (listsMost() ? Math.min(1, 2 * others.variance() / row.variance()) : 1);
    return errorOfShape(t)
        - oddErrorAt(t)
        + size * (errors.score() + strideError / 2)
        + errors.weights() * series.at(t)[0]
        + t * t * varianceError / 2;
  }

  /** At a slight tilt, the errors of the cumulants beyond V are mostly in the third. */
  @Override
  public double oddErrorAt(double t) {
    double ofThird = others.thirdError() * Math.abs(t) * (t * t / 6 + 0.5 / series.at(t)[2]);
    double slightness = 1 - Math.abs(t) * Math.max(moments.reach(), others.reach());
    return ofThird + Math.max(0, slightness) * errorOfFit(t);
  }

  private double errorOfShape(double t) {
    return others.errorAt(0, t) + others.errorAt(2, t) / series.at(t)[2] / 2 + errorOfFit(t);
  }

  /** It is known at the effect, and goes with the cumulant function. */
  private double errorOfFit(double t) {
    double size = Math.abs(effect);
    double error = size * errors.adjusted() * pull + errors.logOdds() * (pull + size * share) / 2;
    double further = series.at(t)[0] / atEffect[0];
    return error * further * Math.clamp(Math.sqrt(further), 1, 2);
  }

  @Override
  public double stride() {
    return stride;
  }

  @Override
  public Lattice.Step stepAt(double t) {
    if (row.isWhole()) {
      return new Lattice.Step(stride, 0);
    }
    if (!listsMost()) {
      return new Lattice.Step(stride / 2, 0);
    }
    Lattice lattice = new Lattice();
    tilts.addWeights(t, terms.logOdds, terms.adjusted, i -> terms.copies[i], terms.length, lattice);
    boolean isKnown = row.addOthers(lattice);
    double size = lattice.step(stride).size();
    return isKnown ? new Lattice.Step(size, 0.1 * size) : new Lattice.Step(size / 2, size / 2);
  }

  /** What the covariates' leverages add to the effect's slope, beyond the weights' growth. */
  private NullRow.Pull leveragesPull(double information) {
    double ofOthers = penalty.length() * (Math.sqrt(others.variance()) + errors.adjusted());
    double bound = boundOnPull(information);
    return row.pullOfTerms(effect)
        .map(
            own ->
                new NullRow.Pull(
                    own.value() + penalty.growth() * atEffect[1], own.error() + ofOthers))
        .filter(measured -> measured.error() < bound)
        .orElse(new NullRow.Pull(0, bound));
  }

  private double boundOnPull(double information) {
    double root = Math.sqrt(row.variance());
    double ofAll = penalty.length() * (root + 1.5 * Math.abs(information - row.variance()) / root);
    double ofTerms = row.farthest() * Math.max(information, moments.squares()) / stride / 2;
    return listsMost()
        ? Math.min(ofAll, ofTerms + penalty.length() * Math.sqrt(others.variance()))
        : ofAll;
  }

  private boolean setEffect(Result result) {
    double growth = penalty.growth();
    double size = Math.abs(effect);
    double information = (1 + growth) * atEffect[2];
    double skew = atEffect[3] / atEffect[2];
    double curvature = information + (skew * skew - atEffect[4] / atEffect[2]) / 2;
    double revived = penalty.revived().applyAsDouble(effect);
    NullRow.Pull levered = leveragesPull(information);
    double further = levered.value() / curvature;
    // The pull and the curvature change on that way, by about this share.
    double bending = Math.abs(further) * Math.max(moments.reach(), others.reach());
    double informationError =
        others.errorAt(2, effect)
            + bending * bending * information
            + errors.weights() * information
            + varianceError
            + (share * share - products.shared() / 2)
            + share * (pull + penalty.length() + errors.logOdds() + 2 * errors.adjusted())
            + growth * growth * information
            + revived;

    double ofScore =
        errors.score()
            + errors.weights() * Math.abs(atEffect[1])
            + size * varianceError
            + errors.logOdds() * (1 + 0.5 / information) * Math.max(share, 2 * pull / size);
    double ofOthers =
        others.errorAt(1, effect)
            + (others.errorAt(3, effect) + Math.abs(skew) * informationError) / information / 2;
    double ofCovariates =
        (pull * share - Math.abs(products.mixed()) / 2)
            + errors.adjusted() * (pull + (size + 1.5 / size / information) * share);
    double ofPenalty =
        levered.error()
            + bending * Math.abs(levered.value())
            + penalty.length() * share
            + growth * (growth * Math.abs(row.score()) + share * size)
            + revived;
    // Each is the worst that its cause can do, and the causes have nothing in common.
    double slopeError =
        Math.sqrt(
            ofScore * ofScore
                + ofOthers * ofOthers
                + ofCovariates * ofCovariates
                + ofPenalty * ofPenalty);
    double left = information * (1 + skew * further) - products.shared();
    double error = 1 / Math.sqrt(left);
    double beta = effect + further + products.mixed() / curvature;
    if (!(information >= LEAST_INFORMATION
        && curvature >= LEAST_CURVATURE * information
        && informationError / left / 2 <= EFFECT_SHARE * 0.1
        && slopeError / (curvature - informationError)
            <= EFFECT_SHARE * Math.max(0.25 * error, 0.05 * Math.abs(beta)))) {
      return false;
    }
    result.setEffect(beta, error, row.score());
    return true;
  }
}
