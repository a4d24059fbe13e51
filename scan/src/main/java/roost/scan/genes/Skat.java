package roost.scan.genes;

import java.util.Arrays;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.factory.DecompositionFactory_DDRM;
import org.ejml.interfaces.decomposition.EigenDecomposition_F64;
import roost.scan.stats.PValues;

/**
 * The tail of Σ U², for normal scores with a given covariance.
 *
 * <p>That needs the covariance's eigenvalues, which cost the cube of the columns. But most rare
 * variants are hardly correlated. So columns are put in clusters, and the entries between clusters
 * are left out. That changes log P only in the second order, by a figure that is worked out. Where
 * it is too large, the clusters are made larger.
 */
final class Skat {
  static final int MOST_COLUMNS = 5000;

  /** The square of the least entry that links two columns at first, over the diagonal's squares. */
  private static final double FIRST_LINK = 1e-4;

  private static final double TIGHTER = 1.0 / 8;

  private final double[] lower;
  private final int size;

  /** For each column, an earlier one of its cluster, or itself. */
  private final int[] leaders;

  private final double[] eigenvalues;

  /** For each cluster's leader. */
  private final double[] largest;

  private final double[] least;

  private Skat(double[] lower, int size) {
    this.lower = lower;
    this.size = size;
    leaders = new int[size];
    Arrays.setAll(leaders, column -> column);
    eigenvalues = new double[size];
    largest = new double[size];
    least = new double[size];
  }

  /**
   * @param lower the covariance's lower triangle, row after row
   * @param allowed the error that log₁₀ P may have, which grows by a tenth for each power of ten
   */
  static double log10P(double statistic, double[] lower, int size, double allowed) {
    Skat skat = new Skat(lower, size);
    double squares = 0;
    for (int j = 0; j < size; j++) {
      squares += lower[at(j, j)] * lower[at(j, j)];
    }
    for (double link = FIRST_LINK * squares; ; link *= TIGHTER) {
      skat.cluster(link);
      Mixture mixture = new Mixture(statistic, skat.eigenvalues);
      double powers = mixture.saddle > 0 ? Math.max(0, -mixture.logBound / PValues.LN_10) : 0;
      if (!(skat.errorOf(mixture) / PValues.LN_10 > allowed * (1 + powers / 10))) {
        return mixture.logTail() / PValues.LN_10;
      }
    }
  }

  static int at(int row, int column) {
    return row * (row + 1) / 2 + column;
  }

  private void cluster(double link) {
    for (int j = 0, at = 0; j < size; j++, at++) {
      for (int k = 0; k < j; k++, at++) {
        if (lower[at] * lower[at] > link) {
          int one = leaderOf(j);
          int other = leaderOf(k);
          leaders[Math.max(one, other)] = Math.min(one, other);
        }
      }
    }
    int[] counts = new int[size];
    for (int j = 0; j < size; j++) {
      leaders[j] = leaderOf(j);
      counts[leaders[j]]++;
    }
    for (int j = 0; j < size; j++) {
      if (counts[j] == 1) {
        eigenvalues[j] = lower[at(j, j)];
        largest[j] = eigenvalues[j];
        least[j] = eigenvalues[j];
      } else if (counts[j] > 1) {
        decompose(j, counts[j]);
      }
    }
  }

  private int leaderOf(int column) {
    int leader = column;
    while (leaders[leader] != leader) {
      leaders[leader] = leaders[leaders[leader]];
      leader = leaders[leader];
    }
    return leader;
  }

  private void decompose(int leader, int count) {
    int[] members = new int[count];
    for (int j = leader, found = 0; found < count; j++) {
      members[found] = j;
      found += leaders[j] == leader ? 1 : 0;
    }
    DMatrixRMaj matrix = new DMatrixRMaj(count, count);
    for (int j = 0; j < count; j++) {
      for (int k = 0; k <= j; k++) {
        matrix.unsafe_set(j, k, lower[at(members[j], members[k])]);
        matrix.unsafe_set(k, j, lower[at(members[j], members[k])]);
      }
    }
    EigenDecomposition_F64<DMatrixRMaj> found = DecompositionFactory_DDRM.eig(count, false, true);
    if (!found.decompose(matrix)) {
      throw new IllegalStateException("The eigenvalues of a set's covariance did not converge");
    }
    largest[leader] = 0;
    least[leader] = Double.POSITIVE_INFINITY;
    for (int j = 0; j < count; j++) {
      double value = Math.max(0, found.getEigenvalue(j).real);
      eigenvalues[members[j]] = value;
      largest[leader] = Math.max(largest[leader], value);
      least[leader] = Math.min(least[leader], value);
    }
  }

  /** What the entries between clusters may do to the logarithm of the upper tail. */
  private double errorOf(Mixture mixture) {
    double t = mixture.saddle;
    double[] extreme = t > 0 ? largest : least;
    double[] gains = new double[size];
    Arrays.setAll(gains, j -> (Math.abs(t) + mixture.width) / (1 - 2 * t * extreme[leaders[j]]));
    double error = 0;
    for (int j = 0, at = 0; j < size; j++, at++) {
      double sum = 0;
      for (int k = 0; k < j; k++, at++) {
        sum += leaders[k] == leaders[j] ? 0 : lower[at] * lower[at] * gains[k];
      }
      error += 2 * sum * gains[j];
    }
    return t > 0 ? error : error * Math.min(1, StrictMath.exp(mixture.logBound));
  }
}
