package roost.scan.table;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the numbers of one column that seem to be codes for missing: far outliers made of nines,
 * {@link Piles}, and what keeps a column from being case/control. See
 * journal/bugs/codes-for-missing.md.
 */
final class SuspectCodes {
  private static final int MOST_DIGITS = 12;

  /** 9, 99, 99.9 and so on, in order. */
  private static final double[] NINES =
      sorted(
          runsOf("9", 1)
              .flatMap(
                  whole -> Stream.concat(Stream.of(""), runsOf("9", 1)).map(d -> whole + "." + d)));

  /** Surveys use 777, 888 and 998 beside 999, so these don't show that 999 is within reach. */
  private static final double[] COMPANIONS =
      sorted(
          Stream.concat(
              Stream.of("6", "7", "8").flatMap(digit -> runsOf(digit, 2)),
              runsOf("9", 1).flatMap(start -> Stream.of(start + 6, start + 7, start + 8))));

  /** A column with more distinct values is a measurement. */
  private static final int MOST_VALUES = 8;

  /** So many cells with a code outweigh one ordinary value that is halfway out to it. */
  private static final int PILE = 3;

  /** Steps up to this size belong to a scale, such as 3, 6, 9. */
  private static final double STEP = 3;

  private static final int VALUES_FOR_MEDIAN = 1000;

  private final Set<Double> nines = new TreeSet<>();
  private boolean hasNegative;

  private static Stream<String> runsOf(String digit, int least) {
    return IntStream.rangeClosed(least, MOST_DIGITS).mapToObj(digit::repeat);
  }

  private static double[] sorted(Stream<String> numbers) {
    return numbers.mapToDouble(Double::parseDouble).sorted().toArray();
  }

  private static boolean isNines(double value) {
    double size = Math.abs(value);
    return size >= 9
        && (size < 10 || (long) size % 100 == 99)
        && Arrays.binarySearch(NINES, size) >= 0;
  }

  private static boolean isCompanion(double value) {
    return value == Math.rint(value) && Arrays.binarySearch(COMPANIONS, Math.abs(value)) >= 0;
  }

  /** Takes each number of the column, also one that the user has declared a code. */
  void add(double value) {
    hasNegative |= value < 0;
    if (isNines(value)) {
      nines.add(value);
    }
  }

  /**
   * The codes, in order.
   *
   * @param zeroIsMissing whether 0, 1 and 2 make the column case/control
   */
  NavigableSet<Double> among(Values values, boolean zeroIsMissing) {
    NavigableSet<Double> codes = besideCasesAndControls(values, zeroIsMissing);
    if (!hasNegative && nines.isEmpty()) {
      return codes;
    }
    double[] all = values.toArray();
    codes.addAll(Piles.belowZero(all));
    if (!nines.isEmpty()) {
      double[] ordinary =
          DoubleStream.of(all)
              .filter(value -> !Double.isNaN(value) && !isNines(value) && !isCompanion(value))
              .toArray();
      nines.stream()
          .filter(code -> isFar(code, all, ordinary) || Piles.isAt(code, all))
          .forEach(codes::add);
      if (nines.stream().anyMatch(code -> codes.contains(code) || count(code, all) == 0)) {
        DoubleStream.of(all)
            .filter(SuspectCodes::isCompanion)
            .distinct()
            .filter(code -> isFar(code, all, ordinary))
            .forEach(codes::add);
      }
    }
    return codes;
  }

  private NavigableSet<Double> besideCasesAndControls(Values values, boolean zeroIsMissing) {
    NavigableSet<Double> codes = values.firstDistinct(MOST_VALUES + 1, _ -> true);
    if (codes.size() > MOST_VALUES) {
      return new TreeSet<>();
    }
    List<Double> status = List.copyOf(codes.subSet(0.0, true, 2.0, true));
    status.forEach(codes::remove);
    boolean extendsScale = !codes.isEmpty() && codes.first() == -codes.size() && codes.last() == -1;
    boolean caseControl =
        status.equals(List.of(0.0, 1.0))
            || status.equals(List.of(1.0, 2.0))
            || (status.equals(List.of(0.0, 1.0, 2.0))
                && (zeroIsMissing || (!extendsScale && codes.higher(0.0) == null)));
    return caseControl && codes.stream().allMatch(this::mayMeanNoAnswer) ? codes : new TreeSet<>();
  }

  private boolean mayMeanNoAnswer(double value) {
    return (value < 0 && value == Math.rint(value))
        || isNines(value)
        || (!nines.isEmpty() && (value == 7 || value == 8 || isCompanion(value)));
  }

  /** A long tail has values all the way out, so this goes by counts and not by the spread. */
  private static boolean isFar(double code, double[] all, double[] ordinary) {
    long cells = count(code, all);
    if (ordinary.length == 0 || cells == 0) {
      return false;
    }
    double middle = roughMedian(ordinary);
    double distance = Math.abs(code - middle);
    if (distance <= Math.abs(code) / 4) {
      return false;
    }
    int pastQuarter = 0;
    int pastHalf = 0;
    double least = Double.POSITIVE_INFINITY;
    for (double value : ordinary) {
      double out = Math.abs(value - code) <= STEP ? distance : Math.abs(value - middle);
      pastQuarter += out > distance / 4 ? 1 : 0;
      pastHalf += out > distance / 2 ? 1 : 0;
      least = Math.min(least, value);
    }
    // A single 9 ends many a sound column of counts.
    boolean isLong = Math.abs(code) >= 99;
    boolean alone = pastQuarter == 0 || (code < 0 && least > code / 9);
    // The lowest step of a scale, or a 9 that many have, piles up too.
    boolean mayBeStep = code > 0 && (code < middle || (!isLong && cells > ordinary.length / 4));
    return (isLong && alone) || (!mayBeStep && cells >= PILE * (1L + pastHalf));
  }

  private static long count(double code, double[] all) {
    return DoubleStream.of(all).filter(value -> value == code).count();
  }

  private static double roughMedian(double[] values) {
    int stride = Math.ceilDiv(values.length, VALUES_FOR_MEDIAN);
    double[] some =
        IntStream.range(0, values.length / stride)
            .mapToDouble(i -> values[i * stride])
            .sorted()
            .toArray();
    return some[some.length / 2];
  }

  static String shown(double code) {
    return BigDecimal.valueOf(code).stripTrailingZeros().toPlainString();
  }
}
