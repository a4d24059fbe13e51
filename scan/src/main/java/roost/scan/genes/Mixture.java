package roost.scan.genes;

import java.util.Arrays;
import roost.scan.stats.LogSum;

/**
 * The chance that a weighted sum of one-degree χ² variables reaches a value. It inverts the nearer
 * tail's Laplace transform along a hyperbola through the integrand's saddle, on which the trapezoid
 * rule needs about twenty points for four digits.
 */
final class Mixture {
  /** The hyperbola's arms lean by π / 8, halfway between where either kind of decay would end. */
  private static final double SINE = StrictMath.sin(Math.PI / 8);

  private static final double COSINE = StrictMath.cos(Math.PI / 8);
  private static final double STEP = 0.25;
  private static final int MOST_POINTS = 60;
  private static final double[] COSH = new double[MOST_POINTS];
  private static final double[] SINH = new double[MOST_POINTS];

  static {
    Arrays.setAll(COSH, i -> StrictMath.cosh(i * STEP));
    Arrays.setAll(SINH, i -> StrictMath.sinh(i * STEP));
  }

  /** The point at which the integrand is least along the real line. Below 0 for the lower tail. */
  final double saddle;

  /** The integrand's width there. */
  final double width;

  private final double value;
  private final double[] weights;

  /** The logarithm of Chernoff's bound on the nearer tail. */
  final double logBound;

  /** Takes weights that are not negative, of which one at least is above 0. */
  Mixture(double value, double[] weights) {
    this.weights = weights;
    double largest = 0;
    double mean = 0;
    for (double weight : weights) {
      largest = Math.max(largest, weight);
      mean += weight;
    }
    this.value = Math.max(value, 1e-12 * largest);
    double low = this.value >= mean ? 0 : -(weights.length + 2) / this.value;
    double high = this.value >= mean ? 0.5 / largest : 0;
    double t = (low + high) / 2;
    double curvature;
    for (int steps = 0; ; steps++) {
      double slope = -this.value - 1 / t;
      curvature = 1 / (t * t);
      for (double weight : weights) {
        double tilted = weight / (1 - 2 * t * weight);
        slope += tilted;
        curvature += 2 * tilted * tilted;
      }
      // The integral is the same through any point, so one near the saddle will do.
      if (slope * slope < 1e-3 * curvature || steps == 200) {
        break;
      }
      low = slope < 0 ? t : low;
      high = slope < 0 ? high : t;
      double next = t - slope / curvature;
      t = next > low && next < high ? next : (low + high) / 2;
    }
    saddle = t;
    width = 1 / Math.sqrt(curvature);
    LogSum logs = new LogSum();
    for (double weight : weights) {
      logs.addLogOf(1 - 2 * t * weight);
    }
    logBound = -logs.value() / 2 - t * this.value;
  }

  /** The natural logarithm of the upper tail. */
  double logTail() {
    double[] tilted = new double[weights.length];
    Arrays.setAll(tilted, j -> 2 * weights[j] / (1 - 2 * saddle * weights[j]));
    double sum = COSINE / 2;
    for (int i = 1; i < MOST_POINTS; i++) {
      double x = width * SINE * (COSH[i] - 1);
      double y = width * COSINE * SINH[i];
      double real = 1;
      double imaginary = 0;
      double logSquare = 0;
      int turns = 0;
      // Each factor turns the product clockwise by less than half a circle.
      for (double own : tilted) {
        double a = 1 - own * x;
        double b = own * y;
        double next = imaginary * a - real * b;
        turns += imaginary <= 0 && next > 0 ? 1 : 0;
        real = real * a + imaginary * b;
        imaginary = next;
        if (Math.abs(real) + Math.abs(imaginary) > 1e100) {
          real *= 1e-100;
          imaginary *= 1e-100;
          logSquare += 200 * StrictMath.log(10);
        }
      }
      logSquare += StrictMath.log(real * real + imaginary * imaginary);
      double size = StrictMath.exp(-logSquare / 4 - x * value);
      double angle = Math.PI * turns - StrictMath.atan2(imaginary, real) / 2 - y * value;
      // The contour's direction, over t / saddle.
      double u = 1 + x / saddle;
      double v = y / saddle;
      double along = (SINE * SINH[i] * u + COSINE * COSH[i] * v) / (u * u + v * v);
      double across = (COSINE * COSH[i] * u - SINE * SINH[i] * v) / (u * u + v * v);
      sum += size * (StrictMath.sin(angle) * along + StrictMath.cos(angle) * across);
      if (size * (Math.abs(along) + Math.abs(across)) < 1e-5) {
        break;
      }
    }
    double log = logBound + StrictMath.log(sum * STEP * width / (Math.PI * Math.abs(saddle)));
    return saddle > 0 ? Math.min(0, log) : StrictMath.log1p(-StrictMath.exp(log));
  }
}
