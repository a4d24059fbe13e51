package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import roost.scan.stats.Exponential;

/**
 * One Newton step from a disease's fit towards a row's, and bounds on the true way there. The step
 * uses H with the row's uncalled samples still in it. Lengths are √Σwd² of the moves d of the log
 * odds. The proofs are in journal/first-step.md. It is reused.
 */
final class NullShift {
  private static final double MOST_LOST = 0.8;

  /** With more uncalled samples than one slot in so many, no bound on their share is of use. */
  private static final int MOST_UNCALLED = 6;

  /** The longest way that is looked for, as a multiple of that without curvature. */
  private static final double FURTHEST = 1.6;

  /**
   * So many members show the fourth moment of a step to about a tenth, and a few dozen uncalled.
   */
  private static final int MEMBERS = 2048;

  /** The least that such a draw makes of Σw(x·v)⁴ and of the uncalled's share, as multiples. */
  private static final double LIKELY_QUARTIC = 3.5;

  private static final double LIKELY_ALONG = 2.5;

  /** The caller sets it. */
  final double[] step;

  double stepLength;

  /** Spreads under that H are at most so many times those under the disease's. */
  double inflation;

  /** Bounds the share of H that the uncalled samples hold, in any direction. */
  double lost;

  /** Σw with those samples, and without them. */
  double weight;

  double calledWeight;

  /**
   * Bounds on the true way: its length, its distance from the step, its √Σwd⁴ and its longest d.
   */
  double length;

  double error;
  double rootQuartic;
  double longestMove;

  /** No μ is further from its tangent than this times wd². */
  double curvature;

  /** Bounds the uncalled samples' Σw, and may be twice that. */
  private double lostWeight;

  /** Bounds for the step's direction v: Σw(x·v)⁴, and the uncalled samples' Σw(x·v)². */
  private double quartic;

  private double alongLost;

  /** The uncalled samples' {@link SlotSums#HEAVY_SWAY}, or NaN once {@link #tighten} has it. */
  private double heavySway;

  private final PlainSquares plain;
  private final int slots;
  private final int ownLane;
  private StripInformation information;

  /** For the disease in one lane of the information. */
  NullShift(Samples samples, StripInformation information, int ownLane, PlainSquares plain) {
    this.plain = plain;
    slots = samples.slots;
    this.information = information;
    this.ownLane = ownLane;
    step = samples.newVector();
  }

  /** Returns false if the row may lack much of what is known in some direction. */
  boolean take(RowSource source, StripInformation factored, double squaredStep) {
    information = factored;
    Row row = source.row();
    Leverages leverages = requireNonNull(row.model().leverages());
    SlotSums uncalled = source.panel().uncalled;
    int lane = source.lane();
    inflation = information.inflations[ownLane];
    weight = information.weights[ownLane];
    lost = inflation * uncalled.total(SlotSums.SWAY, lane) * (1 + SlotSums.ROUNDING);
    double cases = uncalled.total(SlotSums.CASES, lane);
    double expected = cases - uncalled.total(SlotSums.FACTORS, lane);
    lostWeight = Math.max(0, Math.min(expected, uncalled.total(SlotSums.COUNT, lane) - expected));
    calledWeight = weight - uncalled.total(SlotSums.SQUARES, lane);
    stepLength = Math.sqrt(Math.max(0, squaredStep));
    quartic = anyQuartic(leverages);
    alongLost = lost;
    heavySway = uncalled.total(SlotSums.HEAVY_SWAY, lane) * (1 + SlotSums.ROUNDING);
    return lost <= MOST_LOST || (tighten(row) && lost <= MOST_LOST);
  }

  /**
   * The sum of the uncalled samples' leverages takes them all to lie in one direction. Up to the
   * usual weight, their plain squares show how they do lie. That costs a pass over them, which
   * serves all diseases. Returns whether the bound fell.
   */
  boolean tighten(Row row) {
    Leverages leverages = requireNonNull(row.model().leverages());
    Genotype genotype = row.genotype();
    if (Double.isNaN(heavySway) || !(lost > 0) || genotype.missing.size() > slots / MOST_UNCALLED) {
      return false;
    }
    double ofUsual = leverages.usualWeight() * leverages.overPlain() * genotype.missingShare(plain);
    double bound = inflation * (ofUsual + heavySway);
    heavySway = Double.NaN;
    if (!(bound < lost)) {
      return false;
    }
    lost = bound;
    alongLost = Math.min(alongLost, lost);
    return true;
  }

  /** vᵀH⁻¹v, with H over the samples of the variant's batches. */
  double squaredLength(double[] vector) {
    return information.squaredLength(vector, ownLane);
  }

  /** Bounds Σw(x·v)⁴ for all v of length 1. */
  double anyQuartic(Leverages leverages) {
    return inflation * inflation * leverages.quartic();
  }

  /** Sets the bounds, or returns false. */
  boolean bound(Leverages leverages) {
    double kept = 1 - lost;
    double along = Math.min(alongLost, Math.sqrt(lostWeight * quartic));
    double straight = stepLength * Math.sqrt(1 + along * (1 + kept) / (kept * kept));
    double reach = Math.sqrt(inflation * leverages.farthest());
    double bent = 0;
    length = FURTHEST * straight;
    for (int round = 0; round < 3; round++) {
      longestMove = length * reach;
      curvature = curvatureUpTo(longestMove);
      rootQuartic = Math.sqrt(quartic) * length * length;
      bent = curvature * rootQuartic / kept;
      if (!(straight + bent <= length)) {
        return false;
      }
      length = straight + bent;
    }
    error = stepLength * Math.sqrt(along * lost) / kept + bent;
    return true;
  }

  private static double curvatureUpTo(double move) {
    return move < 1
        ? 0.5 + move * (1.0 / 6 + move * 0.052)
        : (Exponential.of(move) - 1 - move) / (move * move);
  }

  /** Sets the bounds for a second step, from how far it went and how far it may be from the end. */
  void mend(Leverages leverages, double further, double distance) {
    length = stepLength + further + distance;
    error = distance;
    longestMove = length * Math.sqrt(inflation * leverages.farthest());
  }

  /** Whether the bounds pass a check if they are as narrow as a draw is likely to make them. */
  boolean mayPass(BooleanSupplier check) {
    double sureQuartic = quartic;
    double sureAlong = alongLost;
    quartic = Math.min(quartic, LIKELY_QUARTIC / weight);
    alongLost = Math.min(alongLost, LIKELY_ALONG * lostWeight / weight);
    boolean passes = check.getAsBoolean();
    quartic = sureQuartic;
    alongLost = sureAlong;
    return passes;
  }

  /** Narrows the bounds for the step's own direction by a draw. Returns false if there is none. */
  boolean narrow(Row row) {
    BitSet sound = row.model().soundDraws();
    int draw = sound.nextSetBit(Math.min(Draws.having(MEMBERS), Math.max(0, sound.length() - 1)));
    if (draw < 0 || !(stepLength > 0)) {
      return false;
    }
    BitSet called = row.genotype().calledSlots();
    float[] squares = new float[People.MOST];
    float[] terms = new float[People.MOST];
    float[] chancy = new float[People.MOST]; // The terms of those that were drawn by chance.
    float[] partial = new float[Floats.STRIP];
    double fourths = 0;
    double uncalled = 0;
    Doubt ofFourths = new Doubt();
    Doubt ofUncalled = new Doubt();
    for (int smaller = 0; smaller <= draw; smaller++) {
      for (Members members : row.lane().addedBy(smaller)) {
        People people = members.people;
        people.predict(step, squares);
        setTerms(members, Draws.SMALLEST << draw, squares, terms, chancy);
        fourths += Floats.dot(terms, squares, people.length, partial);
        ofUncalled.add(0, Floats.largest(chancy, Floats.ONES, people.length));
        for (int i = 0; i < people.count; i++) {
          if (!called.get(people.slots[i])) {
            uncalled += terms[i];
            ofUncalled.add(chancy[i] * chancy[i], 0);
          }
        }
        Floats.multiply(chancy, squares, chancy, people.length);
        ofFourths.add(
            Floats.dot(chancy, chancy, people.length, partial),
            Floats.largest(chancy, Floats.ONES, people.length));
      }
    }
    quartic = Math.min(quartic, fourths + ofFourths.figure());
    alongLost = Math.min(alongLost, uncalled + ofUncalled.figure());
    return true;
  }

  /**
   * Turns the moves into (x·v)², and sets the members' terms of Σw(x·v)² in a draw of some size.
   */
  private void setTerms(
      Members members, float size, float[] squares, float[] terms, float[] chancy) {
    float scale = (float) (1 / stepLength);
    for (int i = 0; i < members.people.length; i += LANES) {
      FloatVector move = fromArray(FLOATS, squares, i).mul(scale);
      FloatVector square = move.mul(move);
      FloatVector drawn = fromArray(FLOATS, members.drawChance, i).mul(size);
      VectorMask<Float> isSure = drawn.compare(GT, 1);
      FloatVector term =
          square.mul(fromArray(FLOATS, members.weight, i)).div(drawn.blend(1, isSure));
      square.intoArray(squares, i);
      term.intoArray(terms, i);
      term.blend(0, isSure).intoArray(chancy, i);
    }
  }
}
