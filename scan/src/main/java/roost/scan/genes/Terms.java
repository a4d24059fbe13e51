package roost.scan.genes;

import java.util.Arrays;
import roost.scan.stats.Exponential;
import roost.scan.stats.LogSum;
import roost.scan.stats.Saddlepoint;

/**
 * A score U = Σa(Y − μ), with a term for each of some samples. The others' a are so small that
 * their sum is taken as normal. It is reused.
 */
final class Terms implements Saddlepoint.Cumulants {
  int size;
  double[] adjusted = new double[16];

  /** With their signs. */
  double[] odds = new double[16];

  /** The others' Σwa². */
  double restVariance;

  /** No other sample's |a| is larger. */
  double restBound;

  private double variance;
  private double cubes;
  private double fourths;

  void clear() {
    size = 0;
    variance = 0;
    cubes = 0;
    fourths = 0;
    restVariance = 0;
    restBound = 0;
  }

  void add(double a, double signedOdds) {
    if (size == odds.length) {
      adjusted = Arrays.copyOf(adjusted, 2 * size);
      odds = Arrays.copyOf(odds, 2 * size);
    }
    adjusted[size] = a;
    odds[size++] = signedOdds;
    double square = Odds.weight(signedOdds) * a * a;
    variance += square;
    cubes += square * Math.abs(a);
    fourths += square * a * a;
  }

  /** Takes V of all samples. */
  void setRest(double wholeVariance, double bound) {
    restVariance = Math.max(0, wholeVariance - variance);
    restBound = bound;
  }

  @Override
  public double stride() {
    return Math.min(1, fourths / cubes);
  }

  /** All of the others' higher cumulants, were each as large as it can be. */
  @Override
  public double errorAt(double t) {
    double reach = Math.abs(t) * restBound;
    return restVariance * t * t * reach * Exponential.of(reach / 3) / 6;
  }

  @Override
  public Saddlepoint.Point at(double t) {
    LogSum logs = new LogSum();
    double mean = 0;
    double slope = restVariance * t;
    double curvature = restVariance;
    for (int i = 0; i < size; i++) {
      double a = adjusted[i];
      double before = Math.abs(odds[i]);
      double tilted = before * Exponential.of(t * a);
      double inverse = 1 / ((1 + before) * (1 + tilted));
      double ifControl = (1 + tilted) * inverse;
      double ifTiltedControl = (1 + before) * inverse;
      logs.addLogOf((1 + tilted) * ifControl);
      mean += a * before * ifControl;
      slope += a * tilted * ifTiltedControl;
      curvature += a * a * (tilted * ifTiltedControl) * ifTiltedControl;
    }
    return new Saddlepoint.Point(
        logs.value() - t * mean + restVariance * t * t / 2, slope - mean, curvature);
  }
}
