package roost.scan.casecontrol;

import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static roost.scan.casecontrol.Floats.DOUBLES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * An {@link Information} factored as LDLᵀ: the levels first, then the covariates, and the genotype
 * last, whose pivot is therefore V. What is left out keeps a coefficient of 0.
 */
final class Solver {
  private static final int LANES = DOUBLES.length();

  /** Is set by the caller, and then factored in place. */
  final Information matrix;

  private final int genotype;

  /** The rows in the order of their elimination. */
  private final int[] order;

  /** One over each pivot, or 0 where it is left out. */
  private final double[] inverses;

  /** Where each row that is kept so far starts, and minus its inverse. */
  private final int[] keptAt;

  private final double[] keptFactors;

  /** Room for {@link #substitute}, and its result. */
  private final double[] left;

  private final double[] forward;

  Solver(Samples samples) {
    matrix = new Information(samples);
    left = new double[matrix.stride];
    forward = new double[matrix.stride];
    genotype = samples.slopes;
    order = new int[matrix.size];
    Arrays.setAll(order, i -> (i + matrix.columns) % matrix.size);
    inverses = new double[matrix.size];
    keptAt = new int[matrix.size];
    keptFactors = new double[matrix.size];
  }

  /** Leaves out the rows that aren't wanted, and those without a positive pivot. */
  void factor(boolean[] wanted) {
    int kept = 0;
    for (int i : order) {
      if (i < matrix.columns) {
        eliminate(i, kept);
      }
      double pivot = matrix.diagonal(i);
      inverses[i] = wanted[i] && pivot > 0 ? 1 / pivot : 0;
      if (keeps(i)) {
        keptAt[kept] = i * matrix.stride;
        keptFactors[kept++] = -inverses[i];
      }
    }
  }

  /** Takes from a column's row what the rows that were kept so far explain of it. */
  private void eliminate(int row, int kept) {
    double[] values = matrix.values;
    int own = row * matrix.stride;
    int last = matrix.stride - LANES;
    for (int first = row / LANES * LANES; first < matrix.columns; first += 3 * LANES) {
      int second = Math.min(last, first + LANES);
      int third = Math.min(last, second + LANES);
      DoubleVector a = fromArray(DOUBLES, values, own + first);
      DoubleVector b = fromArray(DOUBLES, values, own + second);
      DoubleVector c = fromArray(DOUBLES, values, own + third);
      for (int k = 0; k < kept; k++) {
        int at = keptAt[k];
        DoubleVector factor = broadcast(DOUBLES, values[at + row] * keptFactors[k]);
        a = fromArray(DOUBLES, values, at + first).fma(factor, a);
        b = fromArray(DOUBLES, values, at + second).fma(factor, b);
        c = fromArray(DOUBLES, values, at + third).fma(factor, c);
      }
      DoubleVector zero = DoubleVector.zero(DOUBLES);
      zero.add(a).intoArray(values, own + first);
      zero.add(b).intoArray(values, own + second);
      zero.add(c).intoArray(values, own + third);
    }
  }

  boolean keeps(int i) {
    return inverses[i] > 0;
  }

  /** Whether it kept every wanted row, from one on. */
  boolean keepsAll(boolean[] wanted, int from) {
    for (int i = from; i < wanted.length; i++) {
      if (wanted[i] && !keeps(i)) {
        return false;
      }
    }
    return true;
  }

  int keptSlopes() {
    int kept = 0;
    for (int j = 0; j < genotype; j++) {
      kept += keeps(j) ? 1 : 0;
    }
    return kept;
  }

  double inversePivot(int i) {
    return inverses[i];
  }

  /**
   * Solves for all coefficients, or with the genotype's held at 0.
   *
   * @return what the others leave of the genotype's entry. Of a gradient, that is U
   */
  double solve(double[] vector, boolean withGenotype, double[] into) {
    substitute(vector);
    System.arraycopy(forward, 0, into, 0, matrix.columns);
    System.arraycopy(vector, matrix.columns, into, matrix.columns, matrix.size - matrix.columns);
    double score = into[genotype];
    into[genotype] = withGenotype ? score * inverses[genotype] : 0;
    substituteBack(genotype, into);
    return score;
  }

  /** Gives each column what the levels and the earlier columns leave of a vector's entry. */
  private void substitute(double[] vector) {
    double[] values = matrix.values;
    System.arraycopy(vector, 0, left, 0, matrix.columns);
    for (int i : order) {
      double own = i < matrix.columns ? left[i] : vector[i];
      forward[Math.min(i, matrix.columns)] = own;
      DoubleVector factor = broadcast(DOUBLES, -own * inverses[i]);
      // Whole vectors also spoil some entries that are no longer needed.
      for (int j = matrix.firstBeside(i) / LANES * LANES; j < matrix.columns; j += LANES) {
        fromArray(DOUBLES, values, i * matrix.stride + j)
            .fma(factor, fromArray(DOUBLES, left, j))
            .intoArray(left, j);
      }
    }
  }

  /** The coefficients that give a column less its regression on all before it. */
  void adjusted(int column, double[] into) {
    Arrays.fill(into, 0);
    into[column] = 1;
    substituteBack(column, into);
  }

  private void substituteBack(int known, double[] vector) {
    double[] values = matrix.values;
    for (int place = matrix.size - matrix.columns + known - 1; place >= 0; place--) {
      int i = order[place];
      double rest = vector[i];
      for (int j = known, at = i * matrix.stride, end = matrix.firstBeside(i); j >= end; j--) {
        rest -= values[at + j] * vector[j];
      }
      vector[i] = rest * inverses[i];
    }
  }
}
