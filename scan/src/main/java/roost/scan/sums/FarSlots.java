package roost.scan.sums;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the slots whose covariates lie furthest out. See journal/case-control.md. */
final class FarSlots {
  /** In mean absolute values, which an outlier inflates little. It is 6 SD of a normal column. */
  private static final double FAR = 7.5;

  private static final int MOST = 64;

  private record Distance(int slot, double size) {}

  private FarSlots() {}

  /** Takes centred columns. */
  static Listed of(List<double[]> columns) {
    List<Distance> far = new ArrayList<>();
    for (double[] column : columns) {
      double sum = 0;
      for (double value : column) {
        sum += Math.abs(value);
      }
      double usual = sum / column.length;
      for (int slot = 0; slot < column.length; slot++) {
        if (Math.abs(column[slot]) > FAR * usual) {
          far.add(new Distance(slot, Math.abs(column[slot]) / usual));
        }
      }
    }
    far.sort(Comparator.comparingDouble(Distance::size).reversed());
    return Listed.of(
        far.stream().mapToInt(Distance::slot).distinct().limit(MOST).sorted().toArray());
  }
}
