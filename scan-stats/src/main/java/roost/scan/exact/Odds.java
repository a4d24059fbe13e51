package roost.scan.exact;

import roost.scan.stats.Exponential;
import roost.scan.support.Indexes;

/**
 * One float describes a sample in a null model: the odds of the outcome that it doesn't have,
 * negative for a control, and 0 if it lacks the phenotype. Unlike y − μ, that keeps its digits at
 * both ends.
 */
public final class Odds {
  /** Log odds are held within this. */
  public static final float DEPTH = 46;

  /** Less stands for a sample whose outcome is certain, and gives its leverage in its group. */
  public static final float CERTAIN = 1e-24f;

  private Odds() {}

  public static float of(boolean isCase, double logOdds) {
    double held = Math.clamp(logOdds, -DEPTH, DEPTH);
    return (float) (isCase ? Exponential.of(-held) : -Exponential.of(held));
  }

  public static float ofCertain(boolean isCase, double leverage) {
    return (float) Math.clamp(leverage, 1e-9, 1) * (isCase ? CERTAIN : -CERTAIN);
  }

  /** Whether it has the phenotype, and could have had the other outcome. */
  public static boolean varies(float odds) {
    return Math.abs(odds) > CERTAIN;
  }

  public static double leverageOfCertain(float odds) {
    return Math.abs(odds) / CERTAIN;
  }

  /** Of being a case, within {@link #DEPTH}, for one that {@link #varies}. */
  public static double logOdds(float odds) {
    return -Math.signum(odds) * StrictMath.log(Math.abs(odds));
  }

  /** y − μ. */
  public static double residual(float odds) {
    return varies(odds) ? odds / (1.0 + Math.abs(odds)) : 0;
  }

  /** μ. */
  public static double chance(float odds) {
    return (odds > 0 ? 1 : 0) - residual(odds);
  }

  /** Each one's {@link #weight}, in floats. */
  public static float[] weights(float[] odds) {
    float[] weights = new float[odds.length];
    for (int i = 0; i < odds.length; i++) {
      float size = Math.abs(odds[i]);
      weights[i] = size / (1 + size) / (1 + size);
    }
    for (int i = 0; i < odds.length; i++) {
      if (weights[i] <= CERTAIN) {
        weights[i] = 0;
      }
    }
    return weights;
  }

  public static int[] certainSlots(float[] odds) {
    return Indexes.below(odds.length, slot -> odds[slot] != 0 && !varies(odds[slot]));
  }

  /** μ(1 − μ). */
  public static double weight(float odds) {
    double sum = 1.0 + Math.abs(odds);
    return varies(odds) ? Math.abs(odds) / (sum * sum) : 0;
  }
}
