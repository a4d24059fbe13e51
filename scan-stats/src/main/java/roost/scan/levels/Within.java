package roost.scan.levels;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import roost.scan.stats.Equations;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;

/** The weighted regression on covariates, each less its mean in the sample's level. */
final class Within {
  /** A covariate is constant in the levels if this share of the weights is above its squares. */
  private static final double CONSTANT = 1e-17;

  /** One is redundant if the others leave less than this share of it. */
  private static final double REDUNDANT = 1e-10;

  /** So many rows are multiplied out at once. */
  private static final int ROWS = 4;

  final int columns;

  private final Design design;
  private final List<float[]> more;
  private final Levels levels;
  private final Equations equations;

  /** Level after level. */
  private final double[] means;

  /** They give each covariate squares of 1. */
  private final double[] scales;

  private final double[] levelWeights;

  /**
   * @param more further covariates by slot, whose size is about 1
   */
  Within(Design design, List<float[]> more, Levels levels) {
    this.design = design;
    this.more = more;
    this.levels = levels;
    columns = design.layout().slopes() + more.size();
    equations = new Equations(new Design(Collections.nCopies(columns, new double[0]), new char[0]));
    means = new double[Math.multiplyExact(columns, levels.count())];
    scales = new double[columns];
    levelWeights = new double[levels.count()];
  }

  double[] newVector() {
    return equations.newVector();
  }

  /** The covariates that are not redundant. */
  int slopes() {
    return equations.keptSlopes();
  }

  double weightOf(int level) {
    return levelWeights[level];
  }

  private void copyRow(int sample, double[] into) {
    int slot = levels.slots[sample];
    int slopes = columns - more.size();
    for (int j = 0; j < slopes; j++) {
      into[j] = design.covariate(slot, j);
    }
    for (int j = slopes; j < columns; j++) {
      into[j] = more.get(j - slopes)[slot];
    }
  }

  /** A sample's covariates less their means in its level. */
  void copyCentred(int sample, double[] into) {
    copyRow(sample, into);
    for (int j = 0, at = levels.levelOf(sample) * columns; j < columns; j++) {
      into[j] -= means[at + j];
    }
  }

  /** Takes weights above 0, by sample. */
  void weigh(double[] weights) {
    setMeans(weights);
    double[][] lower = products(weights);
    double least = CONSTANT * Arrays.stream(levelWeights).sum();
    double[] sums = Layout.allocate(new Layout(columns, 1).sampleSums());
    for (int j = 0, at = Layout.TRIANGLE; j < columns; j++) {
      scales[j] = lower[j][j] > least ? 1 / Math.sqrt(lower[j][j]) : 0;
      for (int k = 0; k <= j; k++) {
        sums[at++] = lower[j][k] * scales[j] * scales[k];
      }
    }
    equations.factorAbove(sums, REDUNDANT);
  }

  private void setMeans(double[] weights) {
    double[] row = new double[columns];
    double[] sums = new double[columns];
    for (int level = 0; level < levels.count(); level++) {
      Arrays.fill(sums, 0);
      double total = 0;
      for (int i = levels.start(level); i < levels.end(level); i++) {
        copyRow(i, row);
        total += weights[i];
        for (int j = 0; j < columns; j++) {
          sums[j] += weights[i] * row[j];
        }
      }
      levelWeights[level] = total;
      for (int j = 0; j < columns; j++) {
        means[level * columns + j] = sums[j] / total;
      }
    }
  }

  private double[][] products(double[] weights) {
    double[][] lower = new double[columns][columns];
    double[][] rows = new double[ROWS][columns];
    double[] own = new double[ROWS];
    for (int first = 0; first < weights.length; first += ROWS) {
      for (int i = 0; i < ROWS; i++) {
        own[i] = first + i < weights.length ? weights[first + i] : 0;
        copyCentred(Math.min(first + i, weights.length - 1), rows[i]);
      }
      for (int j = 0; j < columns; j++) {
        addRows(rows, own, j, lower[j]);
      }
    }
    return lower;
  }

  private static void addRows(double[][] rows, double[] weights, int j, double[] line) {
    double a = weights[0] * rows[0][j];
    double b = weights[1] * rows[1][j];
    double c = weights[2] * rows[2][j];
    double d = weights[3] * rows[3][j];
    for (int k = 0; k <= j; k++) {
      line[k] += a * rows[0][k] + b * rows[1][k] + (c * rows[2][k] + d * rows[3][k]);
    }
  }

  /** L⁻¹Σvx, from a value for each sample. */
  double[] whitenedSum(double[] values) {
    double[] sum = newVector();
    double[] row = new double[columns];
    for (int i = 0; i < values.length; i++) {
      add(i, values[i], row, sum);
    }
    whiten(sum);
    return sum;
  }

  /** Adds a multiple of a sample's centred covariates to a vector. Takes room for a row. */
  void add(int sample, double times, double[] row, double[] into) {
    copyCentred(sample, row);
    for (int j = 0; j < columns; j++) {
      into[j] += times * row[j];
    }
  }

  /** Replaces a sum of centred covariates v by L⁻¹v. */
  void whiten(double[] vector) {
    for (int j = 0; j < columns; j++) {
      vector[j] *= scales[j];
    }
    equations.whiten(vector);
  }

  /** xᵀH⁻¹x of a sample's centred covariates. */
  double spreadOf(int sample) {
    double[] row = newVector();
    copyCentred(sample, row);
    whiten(row);
    return Vectors.dot(row, row);
  }

  /** What the coefficients that L⁻¹v stands for predict for each sample. */
  double[] fitted(double[] whitened) {
    double[] coefficients = newVector();
    equations.solve(whitened, coefficients);
    for (int j = 0; j < columns; j++) {
      coefficients[j] *= scales[j];
    }
    double[] row = new double[columns];
    double[] fitted = new double[levels.samples()];
    for (int i = 0; i < fitted.length; i++) {
      copyCentred(i, row);
      double sum = 0;
      for (int j = 0; j < columns; j++) {
        sum += coefficients[j] * row[j];
      }
      fitted[i] = sum;
    }
    return fitted;
  }

  /** Takes each level's weighted mean from some values. */
  void centre(double[] weights, double[] values) {
    for (int level = 0; level < levels.count(); level++) {
      double sum = 0;
      for (int i = levels.start(level); i < levels.end(level); i++) {
        sum += weights[i] * values[i];
      }
      double mean = sum / levelWeights[level];
      for (int i = levels.start(level); i < levels.end(level); i++) {
        values[i] -= mean;
      }
    }
  }
}
