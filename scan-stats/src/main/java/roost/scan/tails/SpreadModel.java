package roost.scan.tails;

import java.util.Arrays;
import java.util.List;

/**
 * Each sample's variance, as a product of a factor for its bin of each feature that clearly tells
 * large residuals from small ones. One step fits all bins of a feature, so the number of groups
 * plays no part.
 */
final class SpreadModel {
  /** A square counts as at most so many times the mean, so that no true hit makes a group. */
  private static final double CAP = 9;

  /** A smaller difference in variance changes no P by much. */
  private static final double LEAST_DIFFERENCE = 0.04;

  private static final double LEAST_RATIO = 0.05;

  /** A bin's factor is shrunk to nothing at a deviate whose square is this. */
  private static final double SHRUNK = 2;

  private static final int STEPS_EACH = 3;

  private final List<Feature> features;
  private final int[] slots;
  private final double[] residuals;
  private final double[] variances;

  /** The squares of the scaled residuals, which are capped and have a mean of 1. */
  private final double[] squares;

  /** The degrees of freedom that one of those is worth: 1 for a normal trait. */
  private double freedom;

  private SpreadModel(List<Feature> features, int[] slots, double[] residuals) {
    this.features = features;
    this.slots = slots;
    this.residuals = residuals;
    variances = new double[slots.length];
    squares = new double[slots.length];
    Arrays.fill(variances, 1);
  }

  /**
   * The variances of some slots' residuals, in any unit.
   *
   * @param chance bounds that of telling like residuals apart
   */
  static double[] fit(List<Feature> features, int[] slots, double[] residuals, double chance) {
    SpreadModel model = new SpreadModel(features, slots, residuals);
    int[] steps = new int[features.size()];
    boolean moved = true;
    while (moved && model.scale()) {
      moved = model.step(steps, StrictMath.log(chance / features.size()));
    }
    return model.variances;
  }

  /** Returns whether the squares differ. */
  private boolean scale() {
    double sum = 0;
    for (int i = 0; i < squares.length; i++) {
      squares[i] = residuals[i] * residuals[i] / variances[i];
      sum += squares[i];
    }
    double cap = CAP * sum / squares.length;
    double capped = 0;
    for (int i = 0; i < squares.length; i++) {
      squares[i] = squares[i] < cap ? squares[i] : cap;
      capped += squares[i];
    }
    double spread = 0;
    for (int i = 0; i < squares.length; i++) {
      squares[i] *= squares.length / capped;
      spread += (squares[i] - 1) * (squares[i] - 1);
    }
    freedom = 2 * squares.length / spread;
    return spread > 1e-9 * squares.length;
  }

  /** Fits the feature that chance explains least. Returns whether there was a clear one. */
  private boolean step(int[] steps, double clear) {
    Sums best = null;
    int chosen = 0;
    for (int feature = 0; feature < steps.length; feature++) {
      if (steps[feature] < STEPS_EACH) {
        Sums sums = new Sums(features.get(feature));
        if (sums.logChance < (best == null ? clear : best.logChance)) {
          best = sums;
          chosen = feature;
        }
      }
    }
    if (best == null) {
      return false;
    }
    steps[chosen]++;
    double[] factors = best.factors();
    char[] bins = features.get(chosen).bins;
    for (int i = 0; i < variances.length; i++) {
      variances[i] *= factors[bins[slots[i]]];
    }
    return true;
  }

  /** The samples and their squares before each bin of one feature. */
  private final class Sums {
    private final int bins;
    private final double[] sums;

    /** The group that differs most from the others. */
    private int from;

    private int to;
    private double farthest;
    private int groups;

    /** Of that group among so many, or of all bins together. */
    final double logChance;

    Sums(Feature feature) {
      bins = feature.binCount;
      sums = new double[2 * bins + 2];
      char[] binOfSlot = feature.bins;
      for (int i = 0; i < slots.length; i++) {
        int at = 2 * binOfSlot[slots[i]] + 2;
        sums[at]++;
        sums[at + 1] += squares[i];
      }
      for (int at = 2; at < sums.length; at++) {
        sums[at] += sums[at - 2];
      }
      for (int i = 0; i < feature.groups.length; i += 2) {
        judge(feature.groups[i], feature.groups[i + 1]);
      }
      double ofOne = Spread.logChance(farthest) + StrictMath.log(Math.max(1, groups));
      logChance = Math.min(ofOne, Spread.logChance(deviateOfAll()));
    }

    private double count(int first, int end) {
      return sums[2 * end] - sums[2 * first];
    }

    private double sum(int first, int end) {
      return sums[2 * end + 1] - sums[2 * first + 1];
    }

    private boolean isGroup(int first, int end) {
      double count = count(first, end);
      return Math.min(count, slots.length - count) >= Feature.LEAST_SAMPLES;
    }

    /** Of a group's mean square against an expected one. */
    private double deviate(int first, int end, double expected) {
      double ratio = sum(first, end) / count(first, end) / expected;
      return isGroup(first, end) && Math.abs(ratio - 1) > LEAST_DIFFERENCE / 2
          ? Spread.deviate(ratio, freedom * count(first, end))
          : 0;
    }

    private void judge(int first, int end) {
      groups += isGroup(first, end) ? 1 : 0;
      double size = Math.abs(deviate(first, end, 1));
      if (size > farthest) {
        farthest = size;
        from = first;
        to = end;
      }
    }

    private double deviateOfAll() {
      double sum = 0;
      int count = 0;
      for (int bin = 0; bin < bins; bin++) {
        double deviate = deviate(bin, bin + 1, 1);
        sum += deviate * deviate;
        count += isGroup(bin, bin + 1) ? 1 : 0;
      }
      return sum > count ? Spread.deviate(sum / count, count) : 0;
    }

    /** Each bin's own, shrunk towards that of its side of the farthest group. */
    double[] factors() {
      double inside = sum(from, to) / count(from, to);
      double outside = (slots.length - sum(from, to)) / (slots.length - count(from, to));
      double[] factors = new double[bins];
      for (int bin = 0; bin < bins; bin++) {
        double side = Math.max(LEAST_RATIO, bin >= from && bin < to ? inside : outside);
        double deviate = deviate(bin, bin + 1, side);
        factors[bin] = side;
        if (deviate * deviate > SHRUNK) {
          double ratio = Math.max(LEAST_RATIO, sum(bin, bin + 1) / count(bin, bin + 1) / side);
          factors[bin] *= StrictMath.pow(ratio, 1 - SHRUNK / (deviate * deviate));
        }
      }
      return factors;
    }
  }
}
