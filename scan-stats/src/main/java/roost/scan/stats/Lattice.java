package roost.scan.stats;

import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;

/**
 * How much of its {@link Stride} U keeps when dosages blur the steps.
 *
 * <p>Wind the genotypes round a circle, one step to a turn. Their blur is how much weight cancels
 * there. It is 0 for whole calls, and U's steps fade as exp(−blur). The weights are those at the
 * saddlepoint, where the samples that make up the tail count most. See journal/dosage-steps.md.
 */
public final class Lattice {
  /** What is left of a stride, and its error figure. */
  public record Step(double size, double error) {}

  private static final int BINS_PER_COPY = 200;

  /** Half a step is more than calibration needs, so it may fade faster than the steps do. */
  private static final double FADING = 2;

  /** The steps that are tried, over the genotypes' reach. Any longer one would look sharp. */
  private static final double LONGEST = 1.3;

  private static final double SHORTEST = 0.2;

  private double[] weights = new double[2 * BINS_PER_COPY + 1];

  /** The parts that owe nothing to a draw. */
  private double[] sureWeights = new double[weights.length];

  private boolean hasSure;

  /** All later ones are empty. */
  private int bins;

  public void add(double copies, double weight, boolean isSure) {
    int bin = (int) Math.rint(copies * BINS_PER_COPY);
    if (bin >= weights.length) { // A sum over a gene may pass two copies.
      weights = Arrays.copyOf(weights, 2 * bin);
      sureWeights = Arrays.copyOf(sureWeights, 2 * bin);
    }
    weights[bin] += weight;
    bins = Math.max(bins, bin + 1);
    if (isSure) {
      sureWeights[bin] += weight;
      hasSure = true;
    }
  }

  /** For weights that are all sure. */
  public Step step(double stride) {
    return step(stride, (_, _) -> 0);
  }

  /**
   * The most that is left of any step.
   *
   * @param doubt the error figure of a blur, from its drawn part and the radians per copy
   */
  public Step step(double stride, DoubleBinaryOperator doubt) {
    double reach = reach();
    if (!(reach > 0)) {
      return new Step(stride, 0);
    }
    // With a power of two, steps of one and two copies are among those tried.
    double spacing = Math.scalb(1.0 / 32, -Math.getExponent(reach));
    int first = (int) Math.ceil(1 / (LONGEST * reach * spacing));
    double[] tried = new double[(int) (1 / (SHORTEST * reach * spacing)) - first + 2];
    Arrays.setAll(tried, i -> 2 * Math.PI * (first + i) * spacing);
    double[] twiceCosines = twiceCosines(tried);
    double[] blurs = blurs(weights, twiceCosines);
    double[] sureBlurs = hasSure ? blurs(sureWeights, twiceCosines) : new double[tried.length];
    double size = 0;
    double least = 0;
    double most = 0;
    for (int i = 0; ; i++) {
      double length = 1 / ((first + i) * spacing);
      if (length < SHORTEST * reach || length <= least) {
        return new Step(size, Math.max(most - size, size - least));
      }
      double radians = tried[i];
      double blur = blurs[i];
      double drawn = doubt.applyAsDouble(blur, radians) > 0 ? blur - sureBlurs[i] : 0;
      double figure = doubt.applyAsDouble(Math.max(0, drawn), radians);
      double whole = Math.min(length, stride);
      double left = left(blur);
      size = Math.max(size, whole * left);
      least = Math.max(least, whole * (figure == 0 ? left : left(blur + figure)));
      // More samples never lessen a blur.
      most = Math.max(most, whole * (figure == 0 ? left : left(blur - Math.min(drawn, figure))));
    }
  }

  private static double left(double blur) {
    return Math.min(1, Exponential.of(-FADING * blur));
  }

  /** How far from the median those genotypes lie that matter to the tails. */
  private double reach() {
    double half = 0;
    for (int bin = 0; bin < bins; bin++) {
      half += weights[bin] / 2;
    }
    int median = 0;
    for (double below = weights[0]; below < half; ) {
      below += weights[++median];
    }
    double cubes = 0;
    double fourths = 0;
    for (int bin = 0; bin < bins; bin++) {
      double away = Math.abs(bin - median);
      cubes += weights[bin] * away * away * away;
      fourths += weights[bin] * away * away * away * away;
    }
    return fourths / cubes / BINS_PER_COPY;
  }

  /** Twice the cosine of each angle, for one bin. The angles are evenly spaced. */
  private static double[] twiceCosines(double[] radians) {
    double[] values = new double[radians.length];
    double apart = 2 * StrictMath.cos((radians[1] - radians[0]) / BINS_PER_COPY);
    for (int i = 0; i < values.length; i++) {
      values[i] =
          i < 2
              ? 2 * StrictMath.cos(radians[i] / BINS_PER_COPY)
              : apart * values[i - 1] - values[i - 2];
    }
    return values;
  }

  /**
   * Each Σw − |Σw exp(i · radians · g)|, by Goertzel's recurrence. The inner loop is vectorised,
   * and takes four bins for each time that it stores.
   */
  private double[] blurs(double[] byBin, double[] twiceCosines) {
    double[] padded = Arrays.copyOf(byBin, bins + 3);
    double total = 0;
    double[] last = new double[twiceCosines.length];
    double[] before = new double[twiceCosines.length];
    for (int bin = 0; bin < bins; bin += 4) {
      double first = padded[bin];
      double second = padded[bin + 1];
      double third = padded[bin + 2];
      double fourth = padded[bin + 3];
      for (int i = 0; i < last.length; i++) {
        double odd = first - before[i] + twiceCosines[i] * last[i];
        double even = second - last[i] + twiceCosines[i] * odd;
        odd = third - odd + twiceCosines[i] * even;
        before[i] = odd;
        last[i] = fourth - even + twiceCosines[i] * odd;
      }
      total += first + second + third + fourth;
    }
    for (int i = 0; i < last.length; i++) {
      double squared = last[i] * last[i] + before[i] * (before[i] - twiceCosines[i] * last[i]);
      last[i] = total - Math.sqrt(Math.max(0, squared));
    }
    return last;
  }
}
