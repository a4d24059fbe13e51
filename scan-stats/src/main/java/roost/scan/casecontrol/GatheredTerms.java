package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import org.jspecify.annotations.Nullable;
import roost.scan.carriers.Terms;
import roost.scan.exact.Strips;
import roost.scan.exact.Tilts;

/**
 * The terms of a tail with their covariates, which give each its own adjusted genotype, log odds
 * and spread. It is reused.
 */
final class GatheredTerms {
  /**
   * Sums at an effect, with each term's p = (½ − μ)s.
   *
   * @param pull Σwap
   * @param gross Σ|wap|
   * @param moved the same, each times the share by which the row's step may have changed its weight
   * @param adjusted Σwa
   * @param reweighed Σ|Δw|s, which bounds what the effect does to H, as a share
   */
  record Pulls(double pull, double gross, double moved, double adjusted, double reweighed) {}

  /** Σwa² at the disease's weights, and at the row's. */
  double firstSquares;

  double squares;

  /** The largest spread in the disease's fit. */
  double farthest;

  private final Samples samples;
  private final Terms terms;
  private final Tilts tilts;
  private final Solver whole;
  private final Spreads finder;
  private @Nullable Leverages factored;
  private List<Genotype.Carrying> carriers = List.of();

  /** By term. */
  private float[] spreads = {};

  private float[] moves = {};

  /** For the people of one list. */
  private final float[] first = new float[People.MOST];

  private final float[] second = new float[People.MOST];
  private final float[] third = new float[People.MOST];
  private final float[] partial = new float[Floats.STRIP];
  private final float[] strips;

  GatheredTerms(Samples samples, Terms terms, Tilts tilts) {
    this.samples = samples;
    this.tilts = tilts;
    this.terms = terms;
    whole = new Solver(samples);
    finder = new Spreads(samples);
    strips = new float[Floats.roundUp(samples.slopes, 4) * Floats.STRIP];
  }

  /** The terms must have these carriers' copies, outcomes and weights. */
  void take(List<Genotype.Carrying> listed, Leverages leverages, Score score) {
    carriers = listed;
    factor(leverages);
    if (spreads.length < terms.length()) {
      spreads = new float[terms.length()];
      moves = new float[terms.length()];
    }
    Strips.toLogOdds(terms.outcomes, 0, terms.length(), terms.logOdds);
    firstSquares = 0;
    farthest = 0;
    int at = 0;
    for (Genotype.Carrying some : carriers) {
      People people = some.people();
      people.predict(score.regression, first, score.shift, second);
      Arrays.fill(terms.weights, at + people.count, at + people.length, 0);
      adjust(at, people.length);
      firstSquares += Floats.dot(first, second, people.length, partial);
      finder.of(people, people.covariates, first, second);
      System.arraycopy(first, 0, spreads, at, people.length);
      farthest = Math.max(farthest, Floats.largest(first, third, people.length));
      at += people.count;
    }
    squares = tilts.moments(terms.logOdds, terms.adjusted, terms.length()).squares();
  }

  @SuppressWarnings("ReferenceEquality") // Each model has its own.
  private void factor(Leverages leverages) {
    if (leverages != factored) {
      factored = leverages;
      whole.matrix.set(leverages.whole());
      whole.factor(leverages.kept());
      finder.set(whole, samples.slopes);
    }
  }

  /** Takes the fitted genotypes and the moves. Gives a, wa, and 1 for those who have a weight. */
  private void adjust(int at, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector weight = fromArray(FLOATS, terms.weights, at + i);
      FloatVector has = FloatVector.zero(FLOATS).blend(1, weight.compare(GT, 0));
      FloatVector a =
          fromArray(FLOATS, terms.copies, at + i).sub(fromArray(FLOATS, first, i)).mul(has);
      FloatVector move = fromArray(FLOATS, second, i).mul(has);
      a.intoArray(terms.adjusted, at + i);
      move.intoArray(moves, at + i);
      fromArray(FLOATS, terms.logOdds, at + i).add(move).intoArray(terms.logOdds, at + i);
      a.intoArray(first, i);
      a.mul(weight).intoArray(second, i);
      has.intoArray(third, i);
    }
  }

  /** The terms' covariates and levels, each times its factor. */
  double[] sum(float[] factors) {
    double[] sum = samples.newVector();
    int at = 0;
    for (Genotype.Carrying some : carriers) {
      People people = some.people();
      System.arraycopy(factors, at, first, 0, people.length);
      Arrays.fill(strips, 0);
      people.addProducts(first, strips, sum);
      for (int j = 0; j < samples.slopes; j++) {
        sum[j] += Floats.total(strips, j);
      }
      at += people.count;
    }
    return sum;
  }

  Pulls pullsAt(double effect) {
    double pull = 0;
    double gross = 0;
    double moved = 0;
    double adjusted = 0;
    double reweighed = 0;
    for (int at = 0; at < terms.length(); at += People.MOST) {
      int length = Math.min(People.MOST, terms.length() - at);
      tilt(at, length, (float) effect);
      Floats.expm1(first, second, length);
      setPulls(at, length);
      pull += Floats.sum(first, length, partial);
      adjusted += Floats.sum(second, length, partial);
      reweighed += Floats.sum(third, length, partial);
      setSizes(at, length);
      gross += Floats.sum(first, length, partial);
      Floats.expm1(second, third, length);
      moved += Floats.dot(first, second, length, partial);
    }
    return new Pulls(pull, gross, moved, adjusted, reweighed);
  }

  private void tilt(int at, int length, float effect) {
    for (int i = 0; i < length; i += LANES) {
      fromArray(FLOATS, terms.adjusted, at + i)
          .fma(broadcast(FLOATS, effect), fromArray(FLOATS, terms.logOdds, at + i))
          .intoArray(first, i);
    }
  }

  /** Takes the odds in the second array. Gives wap, wa and |Δw|s. */
  private void setPulls(int at, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector odds = fromArray(FLOATS, second, i);
      FloatVector ofControl = broadcast(FLOATS, 1).div(odds.add(1));
      FloatVector weight = odds.mul(ofControl).mul(ofControl);
      FloatVector spread = fromArray(FLOATS, spreads, at + i);
      FloatVector shared = weight.mul(fromArray(FLOATS, terms.adjusted, at + i));
      shared.mul(ofControl.sub(0.5f)).mul(spread).intoArray(first, i);
      shared.intoArray(second, i);
      weight.sub(fromArray(FLOATS, terms.weights, at + i)).abs().mul(spread).intoArray(third, i);
    }
  }

  private void setSizes(int at, int length) {
    for (int i = 0; i < length; i += LANES) {
      fromArray(FLOATS, first, i).abs().intoArray(first, i);
      fromArray(FLOATS, moves, at + i).abs().intoArray(second, i);
    }
  }

  /** Lets go of the covariates. */
  void clear() {
    carriers = List.of();
  }
}
