package roost.scan.tails;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.Exponential;
import roost.scan.stats.Vectors;
import roost.scan.support.DoubleStore;
import roost.scan.support.Indexes;

/** The residuals of a linear phenotype, by which to judge Student's P. Thread-safe. */
public final class Shape {
  /** Tilts are tabulated from this one, times the farthest residual, in steps of √2. */
  private static final double LEAST_TILT = 0x1p-8;

  private static final int TILTS = 30;

  final Pools pools;
  final Grades grades;
  private final boolean isNormal;

  /** The mean r² of all samples, and of the strata with the least and the most. */
  final double variance;

  final double leastVariance;
  final double mostVariance;

  private final int words;
  private final DoubleStore.StoredLongs planes;

  /** For each tilt t, the largest K(±t) / (σ²t² / 2) of any stratum up to there. */
  private final double[] excesses;

  /**
   * Null if no slot has a stratum, or no residual is left.
   *
   * @param strata by slot, from {@link StrataFinder#find}
   * @param residuals by slot
   * @param rank the columns of the model
   */
  public static @Nullable Shape of(
      byte[] strata, IntToDoubleFunction residuals, int rank, Supplier<Features> features) {
    int[] slots = Indexes.below(strata.length, i -> strata[i] != Strata.NONE);
    double[] values = Arrays.stream(slots).mapToDouble(residuals).toArray();
    if (!(Vectors.dot(values, values) > 0)) {
      return null;
    }
    byte[] own = new byte[slots.length];
    int count = 0;
    for (int i = 0; i < own.length; i++) {
      own[i] = strata[slots[i]];
      count = Math.max(count, own[i] + 1);
    }
    Pools pools = Pools.of(values, own, count, rank);
    Strata packed = Strata.from(count, slots, own, strata.length);
    Grades grades = Grades.of(slots, values, Math.sqrt(pools.variance()), strata.length, features);
    boolean isNormal = count == 1 && Normality.holds(values);
    return new Shape(
        pools, grades, isNormal, excessesOf(pools), packed.words(), _ -> packed.planes());
  }

  /**
   * Finds the strata too.
   *
   * @param slots those that have the phenotype, in order. The residuals follow them
   * @param values by slot, in the residuals' unit
   */
  public static @Nullable Shape find(
      Features features, int[] slots, double[] residuals, IntToDoubleFunction values, int rank) {
    double[] fitted = new double[slots.length];
    double[] bySlot = new double[features.slots];
    for (int i = 0; i < slots.length; i++) {
      fitted[i] = values.applyAsDouble(slots[i]) - residuals[i];
      bySlot[slots[i]] = residuals[i];
    }
    byte[] strata = StrataFinder.find(features, slots, residuals, fitted);
    return of(strata, slot -> bySlot[slot], rank, () -> features);
  }

  /** The same, with what it has of each slot in a store. */
  public Shape movedTo(DoubleStore store) throws IOException {
    DoubleStore.StoredLongs stored = store.add(planes.fetch(new DoubleStore.Buffer()));
    return new Shape(pools, grades.movedTo(store), isNormal, excesses, words, stored);
  }

  /** Whether the residuals pass for a sample of one normal distribution. */
  public boolean isNormal() {
    return isNormal;
  }

  /** Gives each slot's stratum, as {@link #of} took it. */
  public IntUnaryOperator strata() {
    return strata(new DoubleStore.Buffer())::of;
  }

  /** What one adds to its store. */
  public static long mostBytes(int slots) {
    return (long) Long.BYTES
        * (Strata.bitsFor(Strata.MOST) + Byte.SIZE)
        * Math.ceilDiv(slots, Long.SIZE);
  }

  private Shape(
      Pools pools,
      Grades grades,
      boolean isNormal,
      double[] excesses,
      int words,
      DoubleStore.StoredLongs planes) {
    this.pools = pools;
    this.grades = grades;
    this.isNormal = isNormal;
    this.excesses = excesses;
    this.words = words;
    this.planes = planes;
    variance = pools.variance();
    leastVariance = Arrays.stream(pools.variances).min().orElseThrow();
    mostVariance = Arrays.stream(pools.variances).max().orElseThrow();
  }

  private static double[] excessesOf(Pools pools) {
    double[] excesses = new double[TILTS];
    double most = 1;
    for (int step = 0; step < TILTS; step++) {
      double tilt = LEAST_TILT * StrictMath.pow(2, step / 2.0) / pools.farthest();
      for (float[] shares : pools.shares) {
        most = Math.max(most, excessOf(pools.points, shares, tilt));
        most = Math.max(most, excessOf(pools.points, shares, -tilt));
      }
      excesses[step] = most;
    }
    return excesses;
  }

  private static double excessOf(double[] points, float[] shares, double tilt) {
    double total = 0;
    double sum = 0;
    double squares = 0;
    double growth = 0;
    for (int i = 0; i < shares.length; i++) {
      double x = tilt * points[i];
      total += shares[i];
      sum += shares[i] * x;
      squares += shares[i] * x * x;
      growth += shares[i] * (Exponential.of(x) - 1);
    }
    double mean = sum / total;
    double cumulants = StrictMath.log1p(growth / total) - mean + mean * mean / 2;
    return squares > 1e-10 ? 2 * cumulants * total / squares : 1;
  }

  /** Valid until the buffer's next use. */
  Strata strata(DoubleStore.Buffer buffer) {
    return new Strata(pools.count(), words, planes.fetch(buffer));
  }

  /**
   * Bounds the factor by which the residuals' shape raises a score's cumulant generating function
   * over a normal one's, if no sample's residual is tilted by more than this.
   */
  double excessAt(double tilt) {
    double steps = tilt * pools.farthest() / LEAST_TILT;
    int step = Math.max(0, Math.getExponent(steps * steps) + 1);
    return step < TILTS ? excesses[step] : Double.POSITIVE_INFINITY;
  }
}
