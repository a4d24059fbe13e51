package roost.scan.fit;

import java.util.function.IntToDoubleFunction;

/**
 * The upper half of a symmetric matrix, or its Cholesky factor. It lies in strips of {@link #WIDTH}
 * columns, each row after row down to the diagonal, so that products read it in order.
 */
final class Triangle {
  static final int WIDTH = Kernels.DOUBLE_WIDTH;

  private final int size;
  private final int strips;
  private final double[] values;

  Triangle(int size) {
    this(size, new double[start(Math.ceilDiv(size, WIDTH))]);
  }

  /** Takes another's {@link #values}. */
  Triangle(int size, double[] values) {
    this.size = size;
    this.values = values;
    strips = Math.ceilDiv(size, WIDTH);
  }

  private static int start(int strip) {
    return strip * (strip + 1) / 2 * WIDTH * WIDTH;
  }

  double[] values() {
    return values;
  }

  /** The place of an element that is not below the diagonal. */
  static int at(int row, int column) {
    return start(column / WIDTH) + row * WIDTH + column % WIDTH;
  }

  /** Room for {@link #WIDTH} right-hand sides, row after row. */
  double[] newSides() {
    return new double[strips * WIDTH * WIDTH];
  }

  /** Subtracts UᵀV + VᵀU. Both have a row for each of this matrix's. */
  void subtractBothWays(double[][] u, double[][] v) {
    int half = u[0].length;
    int depth = 2 * half;
    double[] left = new double[strips * WIDTH * depth];
    double[] right = new double[left.length];
    for (int i = 0; i < size; i++) {
      for (int k = 0, at = i / WIDTH * WIDTH * depth + i % WIDTH; k < half; k++, at += WIDTH) {
        left[at] = right[at + half * WIDTH] = u[i][k];
        right[at] = left[at + half * WIDTH] = v[i][k];
      }
    }
    for (int strip = 0; strip < strips; strip++) {
      for (int block = 0; block <= strip; block++) {
        int to = start(strip) + block * WIDTH * WIDTH;
        subtract(left, block * WIDTH * depth, right, strip * WIDTH * depth, depth, values, to);
      }
    }
  }

  /** Takes the product of two strips' first rows from a square. */
  private static void subtract(
      double[] a, int aAt, double[] b, int bAt, int depth, double[] c, int cAt) {
    for (int i = 0; i < WIDTH; i += Kernels.DOUBLE_ROWS) {
      Kernels.subtract(a, aAt + i, 1, WIDTH, b, bAt, depth, c, cAt + i * WIDTH);
    }
  }

  /**
   * Adds penalties to the diagonal, and replaces the matrix by its factor. No pivot of a sum of
   * squares is below its penalty, so one that rounding has put there is raised.
   */
  void factor(IntToDoubleFunction penalties) {
    for (int strip = 0; strip < strips; strip++) {
      int top = start(strip);
      substitute(values, top, strip);
      int corner = top + strip * WIDTH * WIDTH;
      subtract(values, top, values, top, strip * WIDTH, values, corner);
      for (int i = 0; i < WIDTH; i++) {
        int row = corner + i * WIDTH;
        eliminate(values, corner, corner, i);
        double penalty = strip * WIDTH + i < size ? penalties.applyAsDouble(strip * WIDTH + i) : 1;
        double inverse = 1 / Math.sqrt(Math.max(0, values[row + i]) + penalty);
        Kernels.combine(values, row, 0, row, inverse);
        values[row + i] = inverse;
      }
    }
  }

  /** Takes the rows above one in a square from it, as a corner of the factor says. */
  private void eliminate(double[] sides, int square, int corner, int i) {
    for (int k = 0; k < i; k++) {
      Kernels.combine(
          sides, square + i * WIDTH, values[corner + k * WIDTH + i], square + k * WIDTH, 1);
    }
  }

  /** Solves for the transposed factor, in the first squares of a strip. */
  private void substitute(double[] sides, int top, int squares) {
    for (int block = 0; block < squares; block++) {
      int square = top + block * WIDTH * WIDTH;
      int corner = start(block) + block * WIDTH * WIDTH;
      subtract(values, start(block), sides, top, block * WIDTH, sides, square);
      for (int i = 0; i < WIDTH; i++) {
        int row = square + i * WIDTH;
        eliminate(sides, square, corner, i);
        Kernels.combine(sides, row, 0, row, values[corner + i * WIDTH + i]);
      }
    }
  }

  /** Of a factor: replaces {@link #newSides right-hand sides} by their solutions. */
  void solve(double[] sides) {
    substitute(sides, 0, strips);
    for (int block = strips - 1; block >= 0; block--) {
      int square = block * WIDTH * WIDTH;
      int corner = start(block) + square;
      for (int i = WIDTH - 1; i >= 0; i--) {
        int row = square + i * WIDTH;
        for (int k = i + 1; k < WIDTH; k++) {
          Kernels.combine(sides, row, values[corner + i * WIDTH + k], square + k * WIDTH, 1);
        }
        Kernels.combine(sides, row, 0, row, values[corner + i * WIDTH + i]);
      }
      for (int row = 0; row < square; row += Kernels.DOUBLE_ROWS * WIDTH) {
        Kernels.subtract(values, start(block) + row, WIDTH, 1, sides, square, WIDTH, sides, row);
      }
    }
  }
}
