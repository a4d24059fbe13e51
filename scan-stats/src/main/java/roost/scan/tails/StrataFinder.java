package roost.scan.tails;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.scan.stats.Vectors;

/** Puts a phenotype's samples in strata of like variance, by a {@link SpreadModel}. */
public final class StrataFinder {
  /** Fitted values that vary by less than this share of the residuals' deviation are constant. */
  private static final double ROUNDING = 1e-3;

  /** Bounds on the chance of telling like residuals apart. A normal trait's rows would change. */
  private static final double CHANCE_IF_NORMAL = 0.001;

  private static final double CHANCE_OTHERWISE = 0.05;

  /** Variances are counted in 32 steps to a doubling, from 2⁻²⁴ to 2²⁴. */
  private static final int STEPS = 48 * 32;

  private static final int SHIFT = 47;
  private static final long LEAST = Double.doubleToRawLongBits(0x1p-24) >>> SHIFT;

  private StrataFinder() {}

  /**
   * Each slot's stratum, for {@link Shape#of}.
   *
   * @param slots those that have the phenotype, whose order the next two arrays follow
   * @param fitted the values less their residuals, in the same unit. Any offset is included
   */
  public static byte[] find(Features covariates, int[] slots, double[] residuals, double[] fitted) {
    List<Feature> features = new ArrayList<>(covariates.all);
    double noise = ROUNDING * Math.sqrt(Vectors.dot(residuals, residuals) / slots.length);
    features.add(Feature.standardised(fitted, slots, covariates.slots, noise));
    double chance = Normality.holds(residuals) ? CHANCE_IF_NORMAL : CHANCE_OTHERWISE;
    double[] variances = SpreadModel.fit(features, slots, residuals, chance);
    int[] counts = new int[STEPS];
    for (double variance : variances) {
      counts[stepOf(variance)]++;
    }
    int[] byStep = strataOf(counts, slots.length, 1);
    for (int width = 2; byStep[0] >= Strata.MOST; width++) {
      byStep = strataOf(counts, slots.length, width);
    }
    byte[] strata = new byte[covariates.slots];
    Arrays.fill(strata, (byte) Strata.NONE);
    for (int i = 0; i < slots.length; i++) {
      strata[slots[i]] = (byte) byStep[stepOf(variances[i])];
    }
    return strata;
  }

  private static int stepOf(double variance) {
    return Math.clamp((Double.doubleToRawLongBits(variance) >>> SHIFT) - LEAST, 0, STEPS - 1);
  }

  /** From the widest down, each stratum takes so many steps, or more until it is a group. */
  private static int[] strataOf(int[] counts, int samples, int width) {
    int[] byStep = new int[STEPS];
    int stratum = 0;
    int size = 0;
    int left = samples;
    for (int step = STEPS - 1, first = step; step >= 0; step--) {
      if (counts[step] > 0
          && first - step >= width
          && Math.min(size, left) >= Feature.LEAST_SAMPLES) {
        stratum++;
        size = 0;
      }
      first = size == 0 ? step : first;
      size += counts[step];
      left -= counts[step];
      byStep[step] = stratum;
    }
    return byStep;
  }
}
