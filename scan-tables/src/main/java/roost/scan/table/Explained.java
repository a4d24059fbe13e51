package roost.scan.table;

import roost.scan.table.Covariates.Covariate;

/** The χ² of the regression of some values on one covariate. */
record Explained(double chiSquare, int freedom, double variance, int samples) {
  /** Chance gives such a normal deviate once in 300,000 times. */
  private static final double CLEAR = 4.5;

  /** Takes the values by row of the table. Rows that lack one, or the covariate, are left out. */
  static Explained of(Covariate covariate, double[] byRow) {
    Sums sums = new Sums(covariate.levels().size());
    covariate.values().forEachRun((first, own, count) -> sums.add(own, byRow, first, count));
    return covariate.levels().isEmpty() ? sums.byNumber() : sums.byLevels();
  }

  /** Of distances from the first row's x and y, so that a constant gives exactly 0. */
  private static final class Sums {
    private final double[] ofLevels;
    private final int[] sizes;
    private double firstX;
    private double firstY;
    private int count;
    private double xs;
    private double ys;
    private double xSquares;
    private double ySquares;
    private double products;

    Sums(int levels) {
      ofLevels = new double[levels];
      sizes = new int[levels];
    }

    void add(double[] covariate, double[] byRow, int first, int rows) {
      for (int i = 0; i < rows; i++) {
        if (!Double.isNaN(covariate[i] + byRow[first + i])) {
          add(covariate[i], byRow[first + i]);
        }
      }
    }

    private void add(double covariate, double value) {
      if (count++ == 0) {
        firstX = covariate;
        firstY = value;
      }
      double x = covariate - firstX;
      double y = value - firstY;
      xs += x;
      ys += y;
      xSquares += x * x;
      ySquares += y * y;
      products += x * y;
      if (sizes.length > 0) {
        ofLevels[(int) covariate] += y;
        sizes[(int) covariate]++;
      }
    }

    private double variance() {
      return (ySquares - ys * ys / count) / count;
    }

    Explained byNumber() {
      double centred = products - xs * ys / count;
      double squares = xSquares - xs * xs / count;
      return new Explained(centred * centred / squares / variance(), 1, variance(), count);
    }

    Explained byLevels() {
      double squares = 0;
      int present = 0;
      for (int level = 0; level < sizes.length; level++) {
        double centred = ofLevels[level] - ys * sizes[level] / count;
        squares += centred * centred / Math.max(1, sizes[level]);
        present += Math.min(1, sizes[level]);
      }
      return new Explained(squares / variance(), present - 1, variance(), count);
    }
  }

  /** The part of the values' variance. */
  double explained() {
    return chiSquare * variance / samples;
  }

  /** By Wilson and Hilferty's deviate. Nothing constant is. */
  boolean isClear() {
    double ofRoot = 2.0 / (9 * freedom);
    return StrictMath.cbrt(chiSquare / freedom) - 1 + ofRoot > CLEAR * Math.sqrt(ofRoot);
  }
}
