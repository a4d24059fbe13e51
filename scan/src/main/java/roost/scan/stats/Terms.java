package roost.scan.stats;

import java.util.Arrays;

/**
 * The score U = Σa(Y − μ) as a random variable, where a is the adjusted genotype. A term is one
 * sample, or a pool of like ones. Whatever the terms leave out is taken as normal. It is reused.
 */
final class Terms {
  double[] values = new double[16];
  double[] chances = new double[16];
  double[] counts = new double[16];
  int size;

  /** The variance of the normal part. */
  double normalVariance;

  /** The largest |a|. */
  double reach;

  void clear() {
    size = 0;
    normalVariance = 0;
    reach = 0;
  }

  void add(double value, double chance, double count) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
      chances = Arrays.copyOf(chances, 2 * size);
      counts = Arrays.copyOf(counts, 2 * size);
    }
    values[size] = value;
    chances[size] = chance;
    counts[size++] = count;
    reach = Math.max(reach, Math.abs(value));
  }

  /** Adds samples that have one chance, and whose μ(1 − μ) add up to a weight. */
  void addPool(double value, double chance, double weight) {
    add(value, chance, weight / (chance * (1 - chance)));
  }

  /** The one chance that gives the rarer outcome of some samples its true mean and variance. */
  static double pooledChance(double samples, double expectedCases, double weight) {
    double rarer = Math.min(expectedCases, samples - expectedCases);
    double chance = Math.clamp(1 - weight / Math.max(rarer, weight), 1e-9, 0.5);
    return rarer == expectedCases ? chance : 1 - chance;
  }
}
