package roost.scan.genes;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;

/**
 * The copies that a column's gaps stand for: multiples of some of the set's {@link Lack lacks}.
 *
 * @param places of those
 * @param copies those that its variants have where they are called
 */
@SuppressWarnings("ArrayRecordComponent")
record Lacked(int[] places, double[] times, double copies) {
  static Lacked none(double copies) {
    return new Lacked(new int[0], new double[0], copies);
  }

  static Lacked of(int place, double times, double copies) {
    return new Lacked(new int[] {place}, new double[] {times}, copies);
  }

  static Lacked sum(List<Lacked> parts) {
    SortedMap<Integer, Double> sums = new TreeMap<>();
    for (Lacked part : parts) {
      for (int i = 0; i < part.places.length; i++) {
        sums.merge(part.places[i], part.times[i], Double::sum);
      }
    }
    return new Lacked(
        sums.keySet().stream().mapToInt(place -> place).toArray(),
        sums.values().stream().mapToDouble(each -> each).toArray(),
        parts.stream().mapToDouble(Lacked::copies).sum());
  }

  /** For a column that keeps only so many of the copies, as each sample's largest g does. */
  Lacked keeping(double kept) {
    return new Lacked(places, Arrays.stream(times).map(t -> t * kept / copies).toArray(), kept);
  }

  /** Takes a sum over each of the set's lacks, and gives the same over this. */
  double total(IntToDoubleFunction ofLack) {
    double sum = 0;
    for (int i = 0; i < places.length; i++) {
      sum += times[i] * ofLack.applyAsDouble(places[i]);
    }
    return sum;
  }
}
