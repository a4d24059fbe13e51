package roost.cohort;

import java.util.stream.IntStream;

/** How common the variants are. Each method maps a uniform draw to ALT's frequency. */
final class Spectrum {
  private static final double COMMONEST = 0.5;
  private static final double SINGLETONS = 0.5;
  private static final double RARE = 0.97;
  private static final double RARE_BELOW = 0.01;
  private static final int STEPS = 400;

  private Spectrum() {}

  /** Log-uniform, as on a genotyping array. */
  static double array(double draw) {
    return logUniform(0.001, draw);
  }

  /** Half are singletons and 97% are under 1%. Between those, k copies have a weight of k^-1.5. */
  static double sequenced(double draw, int samples) {
    double alleles = 2.0 * samples;
    if (draw < SINGLETONS) {
      return 1 / alleles;
    }
    if (draw >= RARE) {
      return logUniform(RARE_BELOW, (draw - RARE) / (1 - RARE));
    }
    double first = 1 / Math.sqrt(2);
    double last = 1 / Math.sqrt(Math.max(2, RARE_BELOW * alleles));
    double root = first + (last - first) * (draw - SINGLETONS) / (RARE - SINGLETONS);
    return Math.max(2, Math.floor(1 / (root * root))) / alleles;
  }

  /** The share of sequenced variants that have a carrier in a batch. */
  static double polymorphicShare(int batchSamples, int samples) {
    return IntStream.range(0, STEPS)
        .mapToDouble(step -> sequenced((step + 0.5) / STEPS, samples))
        .map(frequency -> 1 - StrictMath.pow(1 - frequency, 2.0 * batchSamples))
        .average()
        .orElseThrow();
  }

  private static double logUniform(double rarest, double draw) {
    return rarest * StrictMath.pow(COMMONEST / rarest, draw);
  }
}
