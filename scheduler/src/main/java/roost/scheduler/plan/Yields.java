package roost.scheduler.plan;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * What windows gave as output for each byte, in the order of their keys.
 *
 * <p>Where dense and sparse files are mixed, a window's own yield says more about its luck than
 * about its keys. The mean of its neighbours is then the better estimate. See
 * journal/even-homes.md.
 */
final class Yields {
  /** Fewer can't tell luck from a difference. */
  private static final int FEWEST = 64;

  // An estimate stays within so many standard errors of the mean of so many windows on each side.
  // So a short stretch of keys that is really denser keeps most of its weight.
  private static final double MOST_ERRORS = 3;
  private static final int NEAR = 16;

  private final double[] yields;
  private final double[] sumBefore;

  private Yields(double[] yields) {
    this.yields = yields;
    sumBefore = new double[yields.length + 1];
    Arrays.setAll(sumBefore, i -> i == 0 ? 0 : sumBefore[i - 1] + yields[i - 1]);
  }

  /** Averages over as many neighbours as predict a window best. */
  static double[] smooth(double[] yields) {
    return yields.length < FEWEST ? yields : new Yields(yields).smoothed();
  }

  private double[] smoothed() {
    int reach =
        IntStream.iterate(1, each -> each < 2 * yields.length, each -> 2 * each)
            .boxed()
            .min(Comparator.comparingDouble(this::squaredError))
            .orElseThrow();
    int near = Math.min(reach, NEAR);
    double variance = squaredError(reach);
    return IntStream.range(0, yields.length)
        .mapToDouble(
            i -> {
              double slack = MOST_ERRORS * Math.sqrt(variance / count(i, near));
              return Math.clamp(mean(i, reach), mean(i, near) - slack, mean(i, near) + slack);
            })
        .toArray();
  }

  /** The mean one, if each window is predicted from its neighbours alone. */
  private double squaredError(int reach) {
    double total = 0;
    for (int i = 0; i < yields.length; i++) {
      double error = yields[i] - (sum(i, reach) - yields[i]) / (count(i, reach) - 1);
      total += error * error;
    }
    return total / yields.length;
  }

  private double mean(int middle, int reach) {
    return sum(middle, reach) / count(middle, reach);
  }

  private double sum(int middle, int reach) {
    int first = Math.max(0, middle - reach);
    return sumBefore[first + count(middle, reach)] - sumBefore[first];
  }

  private int count(int middle, int reach) {
    return Math.min(yields.length, middle + reach + 1) - Math.max(0, middle - reach);
  }
}
