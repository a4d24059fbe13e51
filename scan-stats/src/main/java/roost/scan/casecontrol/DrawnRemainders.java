package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.INTS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * What a step with H leaves of a row's gradient, from one pass over a draw. A sample's remainder is
 * its change of μ, or nothing without a call, less the wd that H took it to be. It is reused.
 */
final class DrawnRemainders {
  /** Up to here, the series of eᵈ has five right digits. */
  static final double LONGEST_MOVE = 1.5;

  /** The sum of x times the remainders. */
  final double[] products;

  /** The longest d of any member. */
  double move;

  /** What the draw leaves open of the products, along the given direction v. */
  Doubt doubt = new Doubt();

  /** Σ(x·v)²Δw²/w. An uncalled sample has lost all of its weight. */
  double weightErrors;

  private final Samples samples;
  private final CallBits bits;

  /** For the members in hand: d and x·v, and how many each stands for, with a call and at all. */
  private final float[] moves = new float[People.MOST];

  private final float[] along = new float[People.MOST];
  private final float[] called = new float[People.MOST];
  private final float[] present = new float[People.MOST];

  /** The same whatever its calls, or 0 if it was sure to be drawn. */
  private final float[] chancy = new float[People.MOST];

  private final float[] remainders = new float[People.MOST];

  /** Their terms of the doubt, the most that those could be, and their terms of the errors. */
  private final float[] doubted = new float[People.MOST];

  private final float[] unseen = new float[People.MOST];
  private final float[] errors = new float[People.MOST];
  private final float[] partial = new float[STRIP];

  /** A strip of partial sums for each covariate. */
  private final float[] strips;

  DrawnRemainders(Samples samples, CallBits bits) {
    this.samples = samples;
    this.bits = bits;
    products = samples.newVector();
    strips = new float[Floats.roundUp(samples.slopes, 4) * STRIP];
  }

  /** Nothing but the move counts if that is longer than {@link #LONGEST_MOVE}. */
  void sum(Row row, int draw, double[] step, double[] direction, boolean hasUncalled) {
    bits.prepare();
    Arrays.fill(products, 0);
    Arrays.fill(strips, 0);
    move = 0;
    weightErrors = 0;
    doubt = new Doubt();
    for (int smaller = 0; smaller <= draw; smaller++) {
      for (Members members : row.lane().addedBy(smaller)) {
        People people = members.people;
        bits.mark(members);
        people.predict(step, moves, direction, along);
        setShares(members, row.bit(), Draws.SMALLEST << draw);
        setTerms(members, hasUncalled ? 1 : 0);
        people.addProducts(remainders, strips, products);
        move = Math.max(move, Floats.largest(moves, Floats.ONES, people.length));
        weightErrors += Floats.sum(errors, people.length, partial);
        doubt.add(
            Floats.dot(doubted, doubted, people.length, partial),
            Floats.largest(unseen, along, people.length));
      }
    }
    for (int j = 0; j < samples.slopes; j++) {
      products[j] = Floats.total(strips, j);
    }
  }

  private void setShares(Members members, int bit, float size) {
    int toSign = Integer.numberOfLeadingZeros(bit);
    FloatVector one = broadcast(FLOATS, 1f);
    for (int i = 0; i < members.people.length; i += LANES) {
      FloatVector drawn = fromArray(FLOATS, members.drawChance, i).mul(size);
      FloatVector byChance = FloatVector.zero(FLOATS).blend(one.div(drawn), drawn.compare(LT, 1));
      IntVector there =
          IntVector.fromArray(INTS, members.present, i)
              .lanewise(LSHL, toSign)
              .lanewise(ASHR, 31)
              .and(one.blend(byChance, drawn.compare(LT, 1)).reinterpretAsInts());
      IntVector lacks =
          IntVector.fromArray(INTS, members.uncalled, i).lanewise(LSHL, toSign).lanewise(ASHR, 31);
      byChance.intoArray(chancy, i);
      there.reinterpretAsFloats().intoArray(present, i);
      there.and(lacks.not()).reinterpretAsFloats().intoArray(called, i);
    }
  }

  /** Takes 1 if the row has uncalled samples, or else 0. */
  private void setTerms(Members members, float gaps) {
    for (int i = 0; i < members.people.length; i += LANES) {
      FloatVector x = fromArray(FLOATS, moves, i).mul(fromArray(FLOATS, members.sign, i));
      FloatVector square = x.mul(x);
      x.fma(1f / 362_880, 1f / 40_320)
          .fma(square, x.fma(1f / 5040, 1f / 720))
          .fma(square, x.fma(1f / 120, 1f / 24))
          .fma(square, x.fma(1f / 6, 0.5f))
          .fma(square, x)
          .intoArray(remainders, i);
    }
    setRemainders(members, gaps);
  }

  /** They are each eᵈ − 1 at first, with d towards the less likely outcome. */
  private void setRemainders(Members members, float gaps) {
    FloatVector one = broadcast(FLOATS, 1f);
    for (int i = 0; i < members.people.length; i += LANES) {
      FloatVector gain = fromArray(FLOATS, remainders, i);
      FloatVector weight = fromArray(FLOATS, members.weight, i);
      FloatVector inverse = one.div(fromArray(FLOATS, members.chance, i).fma(gain, one));
      FloatVector change = gain.mul(inverse).mul(weight.mul(fromArray(FLOATS, members.sign, i)));
      FloatVector assumed = weight.mul(fromArray(FLOATS, moves, i));
      FloatVector has = fromArray(FLOATS, called, i);
      FloatVector gap = fromArray(FLOATS, present, i).sub(has);
      FloatVector own = change.sub(assumed);
      FloatVector remainder = own.mul(has).sub(assumed.mul(gap));
      FloatVector share = fromArray(FLOATS, chancy, i);
      FloatVector v = fromArray(FLOATS, along, i);
      FloatVector growth = gain.add(one).mul(inverse).mul(inverse).sub(one);
      remainder.intoArray(remainders, i);
      remainder.mul(v).blend(0, share.eq(0)).intoArray(doubted, i);
      assumed.abs().mul(gaps).add(own.abs()).mul(share).intoArray(unseen, i);
      growth.mul(growth).fma(has, gap).mul(weight).mul(v.mul(v)).intoArray(errors, i);
    }
  }
}
