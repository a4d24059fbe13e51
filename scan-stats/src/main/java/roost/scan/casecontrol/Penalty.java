package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;

import jdk.incubator.vector.FloatVector;

/** Firth's penalty gives each sample half a case and half a control, weighted by its leverage. */
final class Penalty {
  /** Less leverage adds too little to a sample's weight to change the steps. */
  private static final float SLIGHT = 0.05f;

  /** The information of the data with those additions. Its matrix starts as that without them. */
  final Solver curvature;

  private final RowDraw draw;
  private final Spreads spreads;
  private final double[] sample;

  Penalty(Samples samples, RowDraw draw) {
    this.draw = draw;
    curvature = new Solver(samples);
    spreads = new Spreads(samples);
    sample = curvature.matrix.newRow();
  }

  /** Adds it to the remainders, and factors the curvature. */
  void apply(Solver information, boolean[] free) {
    setSpreads(information, curvature.matrix.columns);
    for (Terms terms : draw.terms) {
      pull(terms);
      terms.addMembers(terms.first, curvature.matrix, sample);
    }
    curvature.factor(free);
  }

  /** Leaves xᵀH⁻¹x, for the levels and the first columns, in each member's second array. */
  void setSpreads(Solver information, int columns) {
    spreads.set(information, columns);
    for (Terms terms : draw.terms) {
      spreads.of(terms.members.people, terms.columns, terms.second, terms.first);
    }
  }

  /** Leaves the added weights in the first array. */
  private static void pull(Terms terms) {
    for (int i = 0; i < terms.length; i += LANES) {
      FloatVector weight = fromArray(FLOATS, terms.weight, i);
      FloatVector called = fromArray(FLOATS, terms.called, i);
      FloatVector leverage = weight.mul(fromArray(FLOATS, terms.second, i));
      FloatVector push =
          fromArray(FLOATS, terms.chance, i)
              .sub(0.5f)
              .mul(fromArray(FLOATS, terms.members.sign, i))
              .mul(leverage);
      push.fma(called, fromArray(FLOATS, terms.remainder, i)).intoArray(terms.remainder, i);
      FloatVector size = push.abs().mul(fromArray(FLOATS, terms.chancy, i));
      size.add(fromArray(FLOATS, terms.ifCalled, i)).intoArray(terms.ifCalled, i);
      size.add(fromArray(FLOATS, terms.ifAny, i)).intoArray(terms.ifAny, i);
      leverage
          .mul(weight)
          .mul(called)
          .blend(0, leverage.compare(LT, SLIGHT))
          .intoArray(terms.first, i);
    }
  }
}
