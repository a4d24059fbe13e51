package roost.scan.casecontrol;

import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static roost.scan.casecontrol.Floats.DOUBLES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Adds many samples to an {@link Information}, in doubles, a few dozen at a time. It is reused. */
final class SampleSquares {
  private static final int LANES = DOUBLES.length();
  private static final int ROWS_AT_ONCE = 8;
  private static final int MOST_WAITING = 48;

  private final Samples samples;
  private final int stride;

  /** The waiting samples' slots, weights, genotypes and columns. */
  private final int[] slots = new int[MOST_WAITING];

  private final double[] weights = new double[MOST_WAITING];
  private final double[] genotypes = new double[MOST_WAITING];
  private final double[] rows;

  /** The upper triangle. The level's 1 is its last column. */
  private final double[] square;

  private Information into;

  private int waiting;
  private int level;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  SampleSquares(Samples samples) {
    this.samples = samples;
    into = new Information(samples);
    stride = into.stride;
    rows = new double[MOST_WAITING * stride];
    square = new double[stride * stride];
  }

  void start(Information matrix) {
    into = matrix;
  }

  /** It is quickest if the levels come in order. */
  void add(int slot, double weight, double genotype) {
    int own = samples.design.level(slot);
    if (own != level) {
      endLevel();
      level = own;
    } else if (waiting == MOST_WAITING) {
      multiply();
    }
    slots[waiting] = slot;
    weights[waiting] = weight;
    genotypes[waiting] = genotype;
    waiting += weight == 0 ? 0 : 1;
  }

  void finish() {
    addSoFar(into);
    Arrays.fill(square, 0);
  }

  /** Sets a matrix to what {@link #finish} would leave. That changes no later sum. */
  void peek(Information matrix) {
    matrix.set(into);
    addSoFar(matrix);
  }

  private void addSoFar(Information matrix) {
    addLevel(matrix);
    for (int i = 0; i < matrix.columns; i++) {
      for (int at = i * stride + i; at < i * stride + matrix.columns; at++) {
        matrix.values[at] += square[at];
      }
    }
  }

  private void addLevel(Information matrix) {
    multiply();
    for (int j = 0, at = (matrix.columns + level) * stride; j <= matrix.columns; j++) {
      matrix.values[at + j] += square[j * stride + matrix.columns];
    }
  }

  private void endLevel() {
    addLevel(into);
    for (int j = 0; j <= into.columns; j++) {
      square[j * stride + into.columns] = 0;
    }
  }

  private void multiply() {
    if (waiting == 0) {
      return;
    }
    fetch();
    for (int row = 0; row <= into.columns; row += ROWS_AT_ONCE) {
      for (int column = row; column <= into.columns; column += LANES) {
        addPatch(row, column);
      }
    }
    waiting = 0;
  }

  /** What follows a row's 1 is never used. */
  private void fetch() {
    int slopes = samples.slopes;
    touched += samples.touch(slots, 0, waiting);
    for (int column = 0; column < slopes; column += LANES) {
      for (int i = 0; i < waiting; i++) {
        Floats.widened(samples.covariates, slots[i] * slopes + column)
            .intoArray(rows, i * stride + column);
      }
    }
    for (int i = 0; i < waiting; i++) {
      rows[i * stride + slopes] = genotypes[i];
      rows[i * stride + slopes + 1] = 1;
    }
  }

  private void addPatch(int row, int column) {
    int stride = this.stride;
    int to = row * stride + column;
    DoubleVector s0 = fromArray(DOUBLES, square, to);
    DoubleVector s1 = fromArray(DOUBLES, square, to + stride);
    DoubleVector s2 = fromArray(DOUBLES, square, to + 2 * stride);
    DoubleVector s3 = fromArray(DOUBLES, square, to + 3 * stride);
    DoubleVector s4 = fromArray(DOUBLES, square, to + 4 * stride);
    DoubleVector s5 = fromArray(DOUBLES, square, to + 5 * stride);
    DoubleVector s6 = fromArray(DOUBLES, square, to + 6 * stride);
    DoubleVector s7 = fromArray(DOUBLES, square, to + 7 * stride);
    double[] rows = this.rows;
    for (int i = 0; i < waiting; i++) {
      DoubleVector part = fromArray(DOUBLES, rows, i * stride + column).mul(weights[i]);
      int at = i * stride + row;
      s0 = part.fma(broadcast(DOUBLES, rows[at]), s0);
      s7 = part.fma(broadcast(DOUBLES, rows[at + 7]), s7);
      s1 = part.fma(broadcast(DOUBLES, rows[at + 1]), s1);
      s2 = part.fma(broadcast(DOUBLES, rows[at + 2]), s2);
      s3 = part.fma(broadcast(DOUBLES, rows[at + 3]), s3);
      s4 = part.fma(broadcast(DOUBLES, rows[at + 4]), s4);
      s5 = part.fma(broadcast(DOUBLES, rows[at + 5]), s5);
      s6 = part.fma(broadcast(DOUBLES, rows[at + 6]), s6);
    }
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    zero.add(s0).intoArray(square, to);
    zero.add(s1).intoArray(square, to + stride);
    zero.add(s2).intoArray(square, to + 2 * stride);
    zero.add(s3).intoArray(square, to + 3 * stride);
    zero.add(s4).intoArray(square, to + 4 * stride);
    zero.add(s5).intoArray(square, to + 5 * stride);
    zero.add(s6).intoArray(square, to + 6 * stride);
    zero.add(s7).intoArray(square, to + 7 * stride);
  }
}
