package roost.scan.casecontrol;

import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.DOUBLES;
import static roost.scan.casecontrol.Floats.STRIP;

import jdk.incubator.vector.DoubleVector;

/**
 * Factors the matrices of a strip of diseases as LDLᵀ, with a lane for each: the levels first, and
 * then the covariates. Matrices have a strip for each of the sums of {@link ListTotals}, and
 * vectors for each place of {@link Samples#newVector}. The genotype plays no part. It is reused.
 */
final class StripSolver {
  private static final int LANES = DOUBLES.length();

  /** So many entries of a row are made at once. Those beyond its end are overwritten later. */
  private static final int AT_ONCE = 4;

  /** How many lanes are in use. */
  int lanes;

  private final int slopes;
  private final int levels;

  /** By step of the elimination: its place in a vector. */
  private final int[] places;

  /** The same: where its row would have covariate 0, in a matrix and in the factors. */
  private final int[] origins;

  private final int[] rows;
  private final double[] factors;

  /** By step: one over the pivot, or 0 where it is left out. */
  private final double[] inverses;

  /** By step: minus the multiple of its row that is taken away. */
  private final double[] multiples;

  private final double[] unwanted = new double[STRIP];

  StripSolver(Samples samples) {
    slopes = samples.slopes;
    levels = samples.levels;
    places = new int[levels + slopes];
    origins = new int[places.length];
    rows = new int[places.length];
    for (int step = 0; step < places.length; step++) {
      int place = step < levels ? slopes + 1 + step : step - levels;
      places[step] = place * STRIP;
      origins[step] = ListTotals.originOf(slopes, place) * STRIP;
      rows[step] = origins[step] + (step < levels ? AT_ONCE * STRIP : 0);
    }
    factors = new double[newMatrix(samples).length + AT_ONCE * STRIP];
    inverses = new double[places.length * STRIP];
    multiples = new double[inverses.length];
  }

  static double[] newMatrix(Samples samples) {
    return new double[(ListTotals.length(samples) + AT_ONCE) * STRIP];
  }

  static double[] newVector(Samples samples) {
    return new double[samples.newVector().length * STRIP];
  }

  /** Sets one lane of a vector. */
  static void put(double[] own, int lane, double[] vector) {
    for (int i = 0; i < own.length; i++) {
      vector[i * STRIP + lane] = own[i];
    }
  }

  static void get(double[] vector, int lane, double[] own) {
    for (int i = 0; i < own.length; i++) {
      own[i] = vector[i * STRIP + lane];
    }
  }

  /**
   * Factors a matrix plus a multiple of another.
   *
   * @param wanted a vector with 1 for the rows to keep, and else 0
   * @param lacking is given the number of those that have no positive pivot
   */
  void factor(double[] matrix, double[] times, double[] other, double[] wanted, double[] lacking) {
    for (int lane = 0; lane < lanes; lane += LANES) {
      DoubleVector.zero(DOUBLES).intoArray(lacking, lane);
      for (int step = 0; step < places.length; step++) {
        int column = Math.max(0, step - levels) * STRIP;
        int earlier = step < levels ? 0 : step;
        int end = (step < levels ? slopes + 1 : slopes) * STRIP;
        setMultiples(earlier, column + lane, lane);
        for (int at = column; at < end; at += AT_ONCE * STRIP) {
          eliminate(matrix, times, other, step, earlier, at + lane, lane);
        }
        int pivot = rows[step] + (step < levels ? slopes * STRIP : column);
        invert(step, pivot, wanted, lacking, lane);
      }
    }
  }

  private void setMultiples(int earlier, int column, int lane) {
    for (int k = 0; k < earlier; k++) {
      fromArray(DOUBLES, factors, rows[k] + column)
          .mul(fromArray(DOUBLES, inverses, k * STRIP + lane))
          .neg()
          .intoArray(multiples, k * STRIP + lane);
    }
  }

  private void eliminate(
      double[] matrix, double[] times, double[] other, int step, int earlier, int at, int lane) {
    DoubleVector scale = fromArray(DOUBLES, times, lane);
    int from = origins[step] + at;
    DoubleVector a = fromArray(DOUBLES, other, from).fma(scale, fromArray(DOUBLES, matrix, from));
    from += STRIP;
    DoubleVector b = fromArray(DOUBLES, other, from).fma(scale, fromArray(DOUBLES, matrix, from));
    from += STRIP;
    DoubleVector c = fromArray(DOUBLES, other, from).fma(scale, fromArray(DOUBLES, matrix, from));
    from += STRIP;
    DoubleVector d = fromArray(DOUBLES, other, from).fma(scale, fromArray(DOUBLES, matrix, from));
    double[] factors = this.factors;
    for (int k = 0; k < earlier; k++) {
      DoubleVector multiple = fromArray(DOUBLES, multiples, k * STRIP + lane);
      int row = rows[k] + at;
      a = fromArray(DOUBLES, factors, row).fma(multiple, a);
      d = fromArray(DOUBLES, factors, row + 3 * STRIP).fma(multiple, d);
      b = fromArray(DOUBLES, factors, row + STRIP).fma(multiple, b);
      c = fromArray(DOUBLES, factors, row + 2 * STRIP).fma(multiple, c);
    }
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    int to = rows[step] + at;
    zero.add(a).intoArray(factors, to);
    zero.add(b).intoArray(factors, to + STRIP);
    zero.add(c).intoArray(factors, to + 2 * STRIP);
    zero.add(d).intoArray(factors, to + 3 * STRIP);
  }

  private void invert(int step, int at, double[] wanted, double[] lacking, int lane) {
    DoubleVector pivot = fromArray(DOUBLES, factors, at + lane);
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector want = fromArray(DOUBLES, wanted, places[step] + lane);
    zero.blend(want.div(pivot), pivot.compare(GT, zero)).intoArray(inverses, step * STRIP + lane);
    want.blend(zero, pivot.compare(GT, zero))
        .add(fromArray(DOUBLES, lacking, lane))
        .intoArray(lacking, lane);
  }

  /** Gives H⁻¹v, in which what is left out is 0. It may be solved in place. */
  void solve(double[] vector, double[] into) {
    for (int lane = 0; lane < lanes; lane += LANES) {
      substitute(vector, unwanted, lane);
      substituteBack(into, lane);
    }
  }

  /** vᵀH⁻¹v. */
  void measure(double[] vector, double[] squaredLengths) {
    for (int lane = 0; lane < lanes; lane += LANES) {
      substitute(vector, squaredLengths, lane);
    }
  }

  /** The same for one lane, and its neighbours. */
  void measure(double[] vector, int lane, double[] squaredLengths) {
    substitute(vector, squaredLengths, lane / LANES * LANES);
  }

  /** Leaves what the earlier rows leave of each entry, over minus its pivot, in the multiples. */
  private void substitute(double[] vector, double[] squaredLengths, int lane) {
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    zero.intoArray(squaredLengths, lane);
    double[] factors = this.factors;
    double[] multiples = this.multiples;
    for (int step = 0; step < places.length; step++) {
      int column = places[step] + lane;
      DoubleVector left = zero.add(fromArray(DOUBLES, vector, column));
      for (int k = 0, earlier = step < levels ? 0 : step; k < earlier; k++) {
        left =
            fromArray(DOUBLES, factors, rows[k] + column)
                .fma(fromArray(DOUBLES, multiples, k * STRIP + lane), left);
      }
      DoubleVector scaled = fromArray(DOUBLES, inverses, step * STRIP + lane).mul(left);
      scaled.neg().intoArray(multiples, step * STRIP + lane);
      scaled.fma(left, fromArray(DOUBLES, squaredLengths, lane)).intoArray(squaredLengths, lane);
    }
  }

  private void substituteBack(double[] into, int lane) {
    DoubleVector zero = broadcast(DOUBLES, 0.0);
    zero.intoArray(into, slopes * STRIP + lane);
    double[] factors = this.factors;
    for (int step = places.length - 1; step >= 0; step--) {
      DoubleVector known = zero;
      int row = rows[step] + lane;
      for (int j = slopes - 1, end = Math.max(-1, step - levels); j > end; j--) {
        known =
            fromArray(DOUBLES, factors, row + j * STRIP)
                .fma(fromArray(DOUBLES, into, j * STRIP + lane), known);
      }
      fromArray(DOUBLES, inverses, step * STRIP + lane)
          .fma(known, fromArray(DOUBLES, multiples, step * STRIP + lane))
          .neg()
          .intoArray(into, places[step] + lane);
    }
  }
}
