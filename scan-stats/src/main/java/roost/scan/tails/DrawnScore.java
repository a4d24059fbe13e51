package roost.scan.tails;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import roost.scan.stats.LinearRow;
import roost.scan.stats.PValues;

/** The distribution of a score Σg̃r, when each r is drawn from its stratum's pool. */
final class DrawnScore {
  /** A class is taken as normal if no residual of it is tilted by more. */
  private static final double SLIGHT_TILT = 0.1;

  /** A tail is not worked out if it is under e⁻⁴ of the other, or of a P that stands anyway. */
  private static final double NEGLIGIBLE = 4;

  /** The same draw for so many samples. */
  @SuppressWarnings("ArrayRecordComponent")
  record Term(int count, double[] values, double[] chances) {}

  private final Weights weights;
  private final Pools pools;
  private final double variance;
  private final List<Term> terms = new ArrayList<>();
  private double normalVariance;

  private DrawnScore(Weights weights, Pools pools) {
    this.weights = weights;
    this.pools = pools;
    variance = weights.squares() * weights.meanOf(pools.variances);
  }

  /**
   * The natural logarithm of the chance of a score as far from 0 on either side.
   *
   * @param floor a logarithm below which the answer needs no accuracy
   */
  static double logTails(Weights weights, Pools pools, double score, double floor) {
    DrawnScore drawn = new DrawnScore(weights, pools);
    double distance = Math.abs(score);
    if (!(drawn.variance > 0)) {
      return floor;
    }
    drawn.addTerms(distance);
    if (drawn.terms.isEmpty()) {
      return PValues.LN_10 * PValues.log10Normal(distance / Math.sqrt(drawn.variance));
    }
    double near = drawn.logTail(Math.signum(score), distance, floor - NEGLIGIBLE);
    double far = drawn.logTail(-Math.signum(score), distance, Math.max(near, floor) - NEGLIGIBLE);
    double both = Math.max(near, far) + StrictMath.log1p(StrictMath.exp(-Math.abs(near - far)));
    return Math.min(0, Math.max(both, drawn.logChanceOfOwnDraw()));
  }

  /** The same with g̃ itself, and with pools of the row's own residuals in so many strata. */
  static double logTails(
      LinearRow.Sums sums,
      LinearRow.Samples samples,
      IntUnaryOperator strata,
      int count,
      double floor) {
    byte[] own = new byte[samples.slots().length];
    Weights weights = new Weights();
    for (int i = 0; i < own.length; i++) {
      double weight = samples.genotypes()[i];
      own[i] = (byte) strata.applyAsInt(samples.slots()[i]);
      weights.add(own[i], weight, 1, weight * weight);
    }
    Pools pools = Pools.of(samples.residuals(), own, count, sums.rank());
    return logTails(weights, pools, sums.score(), floor);
  }

  private double logTail(double sign, double distance, double floor) {
    return new Tail(terms, sign, normalVariance, variance, distance).log(floor);
  }

  private void addTerms(double distance) {
    // A term that alone passes the distance by far adds no more to a tail by being larger still.
    double cap = distance + 3 * Math.sqrt(variance);
    for (int i = 0; i < weights.size(); i++) {
      Weights.Group group = weights.get(i);
      if (distance / variance * Math.abs(group.largest) * pools.farthest() > SLIGHT_TILT) {
        addTerm(group, cap);
      } else {
        for (int stratum = 0; stratum < pools.count(); stratum++) {
          normalVariance += group.byStratum[stratum] * pools.variances[stratum];
        }
      }
    }
  }

  /** Its members draw from a blend of their pools, whose mean counts as normal noise. */
  private void addTerm(Weights.Group group, double cap) {
    double[] points = pools.points;
    double[] blend = new double[points.length];
    for (int stratum = 0; stratum < pools.count(); stratum++) {
      for (int i = 0; group.byStratum[stratum] > 0 && i < blend.length; i++) {
        blend[i] += group.byStratum[stratum] * pools.shares[stratum][i];
      }
    }
    double total = 0;
    double sum = 0;
    for (int i = 0; i < blend.length; i++) {
      total += blend[i];
      sum += blend[i] * points[i];
    }
    double mean = sum / total;
    normalVariance += group.squares * mean * mean;
    double weighted = Math.min(1, group.squares / (group.count * group.largest * group.largest));
    double[] values = new double[points.length + 1];
    double[] chances = new double[values.length];
    chances[0] = 1 - weighted;
    int size = weighted < 1 ? 1 : 0;
    for (int i = 0; i < blend.length; i++) {
      if (blend[i] > 0) {
        double value = Math.clamp(group.largest * (points[i] - mean), -cap, cap);
        size += size == 0 || values[size - 1] != value ? 1 : 0;
        values[size - 1] = value;
        chances[size - 1] += weighted * blend[i] / total;
      }
    }
    terms.add(
        new Term((int) group.count, Arrays.copyOf(values, size), Arrays.copyOf(chances, size)));
  }

  /** The carriers' own residuals are one of the draws, even if rounding has put them beyond all. */
  private double logChanceOfOwnDraw() {
    double largest = weights.largest();
    double log = 0;
    for (int i = 0; i < weights.size(); i++) {
      Weights.Group group = weights.get(i);
      double perSquare = Math.min(group.count / group.squares, 4 / (largest * largest));
      for (int stratum = 0; stratum < pools.count(); stratum++) {
        if (group.byStratum[stratum] > 0) {
          log -= perSquare * group.byStratum[stratum] * StrictMath.log(pools.sizes[stratum]);
        }
      }
    }
    return log;
  }
}
