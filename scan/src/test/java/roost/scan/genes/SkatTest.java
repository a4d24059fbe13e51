package roost.scan.genes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Random;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.EigenDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.special.Gamma;
import org.junit.jupiter.api.Test;

class SkatTest {
  @Test
  void equalWeightsGiveTheChiSquaredTail() {
    for (int size : new int[] {1, 2, 3, 10, 200, 5000}) {
      double[] weights = new double[size];
      Arrays.fill(weights, 1e-5);
      for (double z : new double[] {-30, -2, -0.5, 0, 0.5, 2, 6, 25}) {
        double value = Math.max(1e-7, size + z * Math.sqrt(2 * size));
        assertThat(new Mixture(1e-5 * value, weights).logTail())
            .as("%d at %s", size, value)
            .isCloseTo(Math.log(Gamma.regularizedGammaQ(size / 2.0, value / 2)), within(1e-3));
      }
    }
  }

  /** Each pair of equal weights is an exponential variable, and their sum has a closed form. */
  @Test
  void unequalWeightsGiveTheirTailFarPastADoublesRange() {
    for (double small : new double[] {0.9, 0.1, 1e-6}) {
      for (double value : new double[] {0.01, 1, 3, 30, 1e3, 1e5}) {
        double other = small * Math.exp(value / 2 - value / (2 * small));
        assertThat(new Mixture(value, new double[] {1, small, 0, small, 1}).logTail())
            .isCloseTo(-value / 2 + Math.log((1 - other) / (1 - small)), within(1e-3));
      }
    }
  }

  @Test
  void clustersLoseLessThanTheAccuracyHoweverTheColumnsAreCorrelated() {
    Random random = new Random(1);
    for (int design = 0; design < 60; design++) {
      int size = 2 + random.nextInt(70);
      RealMatrix covariance = covariance(size, Math.pow(random.nextDouble(), 3), random);
      double[] lower = new double[Skat.at(size, 0)];
      for (int j = 0; j < size; j++) {
        System.arraycopy(covariance.getRow(j), 0, lower, Skat.at(j, 0), j + 1);
      }
      double[] exact =
          Arrays.stream(new EigenDecomposition(covariance).getRealEigenvalues())
              .map(value -> Math.max(0, value))
              .toArray();
      for (double times : new double[] {0.2, 0.9, 1.1, 2, 5, 40}) {
        double value = times * covariance.getTrace();
        double wanted = new Mixture(value, exact).logTail() / Math.log(10);
        assertThat(Skat.log10P(value, lower, size, 0.002))
            .as("design %d at %s", design, times)
            .isCloseTo(wanted, within(0.005 - 0.0005 * wanted));
      }
    }
  }

  /** Columns of very different sizes. Some are near copies, and all share a little. */
  private static RealMatrix covariance(int size, double shared, Random random) {
    RealMatrix columns = new Array2DRowRealMatrix(size, size + 1);
    for (int j = 0; j < size; j++) {
      double scale = Math.exp(random.nextGaussian());
      columns.setEntry(j, j, scale);
      columns.setEntry(j, size, scale * shared * random.nextDouble());
      if (j > 0 && random.nextInt(8) == 0) {
        columns.setEntry(j, random.nextInt(j), 5 * scale);
      }
    }
    return columns.multiply(columns.transpose());
  }

  @Test
  void aCombinationKeepsATinyPAndIsNotCancelledByOne() {
    assertThat(new Cauchy().add(-900).add(-1).add(-900).log10P())
        .isCloseTo(-900 + Math.log10(1.5), within(1e-9));
    assertThat(new Cauchy().add(-6).add(0).log10P()).isCloseTo(Math.log10(2e-6), within(1e-4));
  }
}
