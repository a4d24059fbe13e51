package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import roost.scan.sums.CarrierLister;

/** The sums over a rare variant's carriers, once their log odds have moved. It is reused. */
final class MovedCarriers {
  /** Σgr and Σwg². */
  double score;

  double squares;

  /** Σwgx, and how Σwg² changes with each coefficient. */
  final double[] products;

  final double[] exposure;

  /** How far each carrier has moved, and the longest of those. */
  final float[] moves;

  double move;

  private final Samples samples;
  private final CarrierLister lister = new CarrierLister();
  private final float[] odds = new float[People.MOST];
  private final float[] own = new float[People.MOST];
  private final float[] factors = new float[People.MOST];
  private final float[] weighted = new float[People.MOST];
  private final float[] slopes = new float[People.MOST];
  private final float[] partial = new float[STRIP];
  private final float[] productStrips;
  private final float[] exposureStrips;

  MovedCarriers(Samples samples) {
    this.samples = samples;
    products = samples.newVector();
    exposure = samples.newVector();
    moves = new float[samples.usualList];
    productStrips = new float[Floats.roundUp(samples.slopes, 4) * STRIP];
    exposureStrips = new float[productStrips.length];
  }

  /** Takes a variant with no more than {@link Samples#usualList} carriers. */
  void sum(Row row, double[] shift) {
    score = 0;
    squares = 0;
    move = 0;
    Arrays.fill(products, 0);
    Arrays.fill(exposure, 0);
    Arrays.fill(productStrips, 0);
    Arrays.fill(exposureStrips, 0);
    int done = 0;
    for (Genotype.Carrying some : row.genotype().reaching(1, lister)) {
      People people = some.people();
      fetchOdds(people, row.lane().odds);
      people.predict(shift, own);
      System.arraycopy(own, 0, moves, done, people.count);
      done += people.count;
      move = Math.max(move, Floats.largest(own, Floats.ONES, people.length));
      turnMoves(people.length);
      Floats.expm1(own, factors, people.length);
      setTerms(some.copies(), people.length);
      score += Floats.dot(odds, some.copies(), people.length, partial);
      squares += Floats.dot(weighted, some.copies(), people.length, partial);
      people.addProducts(weighted, productStrips, products);
      people.addProducts(slopes, exposureStrips, exposure);
    }
    for (int j = 0; j < samples.slopes; j++) {
      products[j] = Floats.total(productStrips, j);
      exposure[j] = Floats.total(exposureStrips, j);
    }
  }

  /** In so short a loop, many are fetched at once. */
  private void fetchOdds(People people, float[] bySlot) {
    for (int i = 0; i < people.count; i++) {
      odds[i] = bySlot[people.slots[i]];
    }
    Arrays.fill(odds, people.count, people.length, 0);
  }

  /** A case's odds are those of being a control. */
  private void turnMoves(int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector moved = fromArray(FLOATS, own, i);
      moved.blend(moved.neg(), fromArray(FLOATS, odds, i).compare(GT, 0)).intoArray(own, i);
    }
  }

  /** Gives wg and g² times the slope of w, and leaves r in place of the odds. */
  private void setTerms(float[] copies, int length) {
    FloatVector one = broadcast(FLOATS, 1f);
    for (int i = 0; i < length; i += LANES) {
      FloatVector moved = fromArray(FLOATS, odds, i).mul(fromArray(FLOATS, factors, i));
      FloatVector inverse = one.div(moved.abs().add(one));
      FloatVector residual = moved.mul(inverse);
      FloatVector g = fromArray(FLOATS, copies, i);
      FloatVector weight = residual.abs().mul(inverse).mul(g);
      FloatVector sign = one.blend(one.neg(), moved.compare(GT, 0));
      residual.intoArray(odds, i);
      weight.intoArray(weighted, i);
      residual.add(residual).add(sign).mul(weight.mul(g)).intoArray(slopes, i);
    }
  }
}
