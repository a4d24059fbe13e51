package roost.scan.casecontrol;

import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static roost.scan.casecontrol.Floats.DOUBLES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import roost.scan.sums.Layout;

/**
 * A matrix Σwxxᵀ, where x is the covariates, then the genotype, then an indicator for each level.
 * Vectors have that order too. Levels share no sample, so each needs just one row.
 */
final class Information {
  private static final int LANES = DOUBLES.length();

  /** The covariates and the genotype. */
  final int columns;

  final int size;
  final int stride;

  /** A column's row counts from the diagonal on. A level's row ends with its weight. */
  final double[] values;

  Information(Samples samples) {
    columns = samples.slopes + 1;
    size = columns + samples.levels;
    stride = Floats.roundUp(columns + 1, Floats.STRIP / 2);
    values = new double[size * stride];
  }

  /** For one sample's columns, which {@link #addSample} takes. */
  double[] newRow() {
    double[] row = new double[stride];
    row[columns] = 1;
    return row;
  }

  double diagonal(int i) {
    return values[i * stride + Math.min(i, columns)];
  }

  void addToDiagonal(int i, double amount) {
    values[i * stride + Math.min(i, columns)] += amount;
  }

  void clear() {
    Arrays.fill(values, 0);
  }

  void set(Information other) {
    System.arraycopy(other.values, 0, values, 0, values.length);
  }

  /** Without the genotype. */
  void copyTo(Layout layout, double[] sums) {
    for (int i = 0, at = Layout.TRIANGLE; i < layout.slopes(); i++) {
      for (int j = 0; j <= i; j++) {
        sums[at++] = values[j * stride + i];
      }
    }
    for (int level = 0; level < layout.levels(); level++) {
      int at = layout.weights(level);
      sums[at] = diagonal(columns + level);
      System.arraycopy(values, (columns + level) * stride, sums, at + 1, layout.slopes());
    }
  }

  void add(double factor, Information other) {
    addScaled(values, 0, factor, other.values, values.length);
  }

  void addSample(double[] row, int level, double weight) {
    addSquare(row, weight);
    addScaled(values, (columns + level) * stride, weight, row, stride);
  }

  /** Adds a multiple of a row's outer product to the columns' rows. */
  private void addSquare(double[] row, double factor) {
    double[] values = this.values;
    for (int j = 0; j < columns; j += LANES) {
      DoubleVector part = fromArray(DOUBLES, row, j).mul(factor);
      int end = Math.min(columns, j + LANES);
      for (int i = 0, to = j; i < end; i++, to += stride) {
        part.fma(broadcast(DOUBLES, row[i]), fromArray(DOUBLES, values, to)).intoArray(values, to);
      }
    }
  }

  private static void addScaled(double[] into, int to, double factor, double[] source, int end) {
    DoubleVector scale = broadcast(DOUBLES, factor);
    for (int j = 0; j < end; j += LANES) {
      fromArray(DOUBLES, source, j)
          .fma(scale, fromArray(DOUBLES, into, to + j))
          .intoArray(into, to + j);
    }
  }

  void multiply(double[] vector, double[] into) {
    Arrays.fill(into, 0);
    for (int i = 0; i < size; i++) {
      double own = vector[i];
      double sum = diagonal(i) * own;
      for (int j = firstBeside(i), at = i * stride; j < columns; j++) {
        sum += values[at + j] * vector[j];
        into[j] += values[at + j] * own;
      }
      into[i] += sum;
    }
  }

  /** The first column that a row holds beside its diagonal. */
  int firstBeside(int row) {
    return row < columns ? row + 1 : 0;
  }
}
