package roost.scan.tails;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sums of waves a e^(ikθ), for k from 0 on. Many waves go side by side through Chebyshev's
 * recurrence, and each has its place among {@link #LANES} sums whatever the processor. Reused.
 */
final class Waves {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final int LANES = 8;

  /** With two vectors of them, a step need not wait for the one before. */
  private static final int AT_ONCE = 2 * LANES;

  /** Taylor's series of sin x / x in x², which is right to the last bit up to π / 4. */
  private static final double[] SINE = new double[9];

  static {
    SINE[0] = 1;
    for (int i = 1; i < SINE.length; i++) {
      SINE[i] = -SINE[i - 1] / (2 * i * (2 * i + 1));
    }
  }

  private final double[] angles = new double[AT_ONCE];
  private final double[] sizes = new double[AT_ONCE];
  private final double[] cosines = new double[AT_ONCE];
  private final double[] sines = new double[AT_ONCE];
  private int waiting;

  /** For each k the lanes' real parts, and then their imaginary ones. */
  private final double[] sums;

  Waves(int points) {
    sums = new double[2 * LANES * points];
  }

  void add(double angle, double size) {
    angles[waiting] = angle - 2 * Math.PI * Math.rint(angle * (0.5 / Math.PI));
    sizes[waiting++] = size;
    if (waiting == AT_ONCE) {
      addWaiting();
    }
  }

  private void addWaiting() {
    Arrays.fill(sizes, waiting, AT_ONCE, 0);
    for (int lane = 0; lane < AT_ONCE; lane += DOUBLES.length()) {
      setSines(lane);
    }
    for (int lane = 0; lane < LANES; lane += DOUBLES.length()) {
      addLanes(lane);
    }
    waiting = 0;
  }

  /** Takes a quarter of each angle, and doubles it twice. */
  private void setSines(int lane) {
    DoubleVector quarter = load(angles, lane).mul(0.25);
    DoubleVector square = quarter.mul(quarter);
    DoubleVector series = DoubleVector.zero(DOUBLES);
    for (int i = SINE.length - 1; i >= 0; i--) {
      series = square.fma(series, DoubleVector.broadcast(DOUBLES, SINE[i]));
    }
    DoubleVector sin = quarter.mul(series);
    DoubleVector sinSquared = sin.mul(sin);
    DoubleVector halfSin = sin.mul(2).mul(sinSquared.neg().add(1).sqrt());
    DoubleVector halfCos = sinSquared.mul(-2).add(1);
    halfSin.mul(halfCos).mul(2).intoArray(sines, lane);
    halfSin.mul(halfSin).mul(-2).add(1).intoArray(cosines, lane);
  }

  private void addLanes(int lane) {
    int other = lane + LANES;
    DoubleVector twice = load(cosines, lane).mul(2);
    DoubleVector cos = load(sizes, lane);
    DoubleVector sin = DoubleVector.zero(DOUBLES);
    DoubleVector lastCos = cos.mul(load(cosines, lane));
    DoubleVector lastSin = cos.mul(load(sines, lane)).neg();
    DoubleVector otherTwice = load(cosines, other).mul(2);
    DoubleVector otherCos = load(sizes, other);
    DoubleVector otherSin = DoubleVector.zero(DOUBLES);
    DoubleVector otherLastCos = otherCos.mul(load(cosines, other));
    DoubleVector otherLastSin = otherCos.mul(load(sines, other)).neg();
    double[] sums = this.sums;
    for (int at = lane; at < sums.length; at += 2 * LANES) {
      load(sums, at).add(cos).add(otherCos).intoArray(sums, at);
      load(sums, at + LANES).add(sin).add(otherSin).intoArray(sums, at + LANES);
      DoubleVector nextCos = twice.fma(cos, lastCos.neg());
      DoubleVector nextSin = twice.fma(sin, lastSin.neg());
      lastCos = cos;
      lastSin = sin;
      cos = nextCos;
      sin = nextSin;
      nextCos = otherTwice.fma(otherCos, otherLastCos.neg());
      nextSin = otherTwice.fma(otherSin, otherLastSin.neg());
      otherLastCos = otherCos;
      otherLastSin = otherSin;
      otherCos = nextCos;
      otherSin = nextSin;
    }
  }

  private static DoubleVector load(double[] values, int at) {
    return DoubleVector.fromArray(DOUBLES, values, at);
  }

  /** Gives the sums of the waves so far, and starts anew. */
  void takeSums(double[] real, double[] imaginary) {
    if (waiting > 0) {
      addWaiting();
    }
    for (int k = 0; k < real.length; k++) {
      real[k] = total(2 * LANES * k);
      imaginary[k] = total(2 * LANES * k + LANES);
    }
    Arrays.fill(sums, 0);
  }

  private double total(int at) {
    return (sums[at] + sums[at + 1] + (sums[at + 2] + sums[at + 3]))
        + (sums[at + 4] + sums[at + 5] + (sums[at + 6] + sums[at + 7]));
  }
}
