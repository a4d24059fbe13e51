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
import jdk.incubator.vector.VectorMask;

/**
 * What a step with H leaves of a row's gradient, from one pass over a draw. A sample's remainder is
 * its change of μ, or nothing without a call, less the wd that H took it to be. It is reused.
 */
final class DrawnRemainders {
  /** See {@link Floats#setGains}. */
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

  /** For the members in hand: d and x·v, eᵈ − 1, and the remainders. */
  private final float[] moves = new float[People.MOST];

  private final float[] along = new float[People.MOST];
  private final float[] gains = new float[People.MOST];
  private final float[] remainders = new float[People.MOST];

  /** A strip of partial sums for each covariate. */
  private final float[] strips;

  /** One each for the errors and the doubt's squares. */
  private final float[] figures = new float[2 * STRIP];

  /** The bits of each lane's longest move, and of its largest unseen term. */
  private final int[] longest = new int[LANES];

  private final int[] largest = new int[LANES];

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
    Arrays.fill(figures, 0);
    Arrays.fill(longest, 0);
    Arrays.fill(largest, 0);
    for (int smaller = 0; smaller <= draw; smaller++) {
      for (Members members : row.lane().addedBy(smaller)) {
        People people = members.people;
        bits.mark(members);
        people.predict(step, moves, direction, along);
        setGains(members);
        for (int lane = 0; lane < STRIP; lane += LANES) {
          setRemainders(members, row.bit(), Draws.SMALLEST << draw, hasUncalled ? 1 : 0, lane);
        }
        people.addProducts(remainders, strips, products);
      }
    }
    for (int j = 0; j < samples.slopes; j++) {
      products[j] = Floats.total(strips, j);
    }
    move = greatest(longest);
    weightErrors = Floats.total(figures, 0);
    doubt = new Doubt();
    doubt.add(Floats.total(figures, 1), greatest(largest));
  }

  /** Sizes sort as their bits do, and NaN comes last. */
  private static float greatest(int[] sizes) {
    int most = 0;
    for (int size : sizes) {
      most = size > most ? size : most;
    }
    return Float.intBitsToFloat(most);
  }

  /** They are each eᵈ − 1, with d towards the less likely outcome. */
  private void setGains(Members members) {
    IntVector most = IntVector.zero(INTS);
    for (int i = 0; i < members.people.length; i += LANES) {
      FloatVector x = fromArray(FLOATS, moves, i).mul(fromArray(FLOATS, members.sign, i));
      most = most.max(x.reinterpretAsInts().and(Integer.MAX_VALUE));
      x.intoArray(gains, i);
    }
    IntVector.fromArray(INTS, longest, 0).max(most).intoArray(longest, 0);
    Floats.setGains(gains, gains, members.people.length);
  }

  /**
   * Also adds to the figures.
   *
   * @param gaps 1 if the row has uncalled samples, or else 0
   */
  private void setRemainders(Members members, int bit, float size, float gaps, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector one = broadcast(FLOATS, 1f);
    FloatVector errors = zero;
    FloatVector squares = zero;
    IntVector most = IntVector.zero(INTS);
    int toSign = Integer.numberOfLeadingZeros(bit);
    for (int i = lane; i < members.people.length; i += STRIP) {
      // How many each stands for: whatever its calls but 0 if it was sure to be drawn, and in fact.
      FloatVector drawn = fromArray(FLOATS, members.drawChance, i).mul(size);
      VectorMask<Float> byChance = drawn.compare(LT, one);
      FloatVector stands = one.blend(one.div(drawn), byChance);
      FloatVector share = zero.blend(stands, byChance);
      IntVector there =
          IntVector.fromArray(INTS, members.present, i)
              .lanewise(LSHL, toSign)
              .lanewise(ASHR, 31)
              .and(stands.reinterpretAsInts());
      FloatVector gap =
          IntVector.fromArray(INTS, members.uncalled, i)
              .lanewise(LSHL, toSign)
              .lanewise(ASHR, 31)
              .and(there)
              .reinterpretAsFloats();
      FloatVector has = there.reinterpretAsFloats().sub(gap);
      FloatVector gain = fromArray(FLOATS, gains, i);
      FloatVector weight = fromArray(FLOATS, members.weight, i);
      FloatVector inverse = one.div(fromArray(FLOATS, members.chance, i).fma(gain, one));
      FloatVector change = gain.mul(inverse).mul(weight.mul(fromArray(FLOATS, members.sign, i)));
      FloatVector assumed = weight.mul(fromArray(FLOATS, moves, i));
      FloatVector own = change.sub(assumed);
      FloatVector remainder = own.mul(has).sub(assumed.mul(gap));
      FloatVector v = fromArray(FLOATS, along, i);
      FloatVector growth = gain.add(one).mul(inverse).mul(inverse).sub(one);
      FloatVector doubted = zero.blend(remainder.mul(v), byChance);
      FloatVector unseen = assumed.abs().mul(gaps).add(own.abs()).mul(share).mul(v);
      remainder.intoArray(remainders, i);
      squares = doubted.fma(doubted, squares);
      errors = growth.mul(growth).fma(has, gap).mul(weight).fma(v.mul(v), errors);
      most = most.max(unseen.reinterpretAsInts().and(Integer.MAX_VALUE));
    }
    fromArray(FLOATS, figures, lane).add(errors).intoArray(figures, lane);
    fromArray(FLOATS, figures, STRIP + lane).add(squares).intoArray(figures, STRIP + lane);
    IntVector.fromArray(INTS, largest, 0).max(most).intoArray(largest, 0);
  }
}
