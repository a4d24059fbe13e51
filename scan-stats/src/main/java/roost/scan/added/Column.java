package roost.scan.added;

import java.util.function.IntToDoubleFunction;

/** One genotype's sums with a {@link Leak}'s weights and offsets, which need no covariate. */
final class Column {
  final int[] carriers;
  final int from;
  final int to;
  final IntToDoubleFunction copies;

  /** Σwg, Σwg², and Σwg times the offsets. */
  final double sum;

  final double squares;
  final double product;

  /** Takes a range of some slots in order, and their copies at the same places. */
  Column(float[] values, int[] carriers, int from, int to, IntToDoubleFunction copies) {
    this.carriers = carriers;
    this.from = from;
    this.to = to;
    this.copies = copies;
    double first = 0;
    double second = 0;
    double withOffsets = 0;
    for (int i = from; i < to; i++) {
      double g = copies.applyAsDouble(i);
      double weighted = g * values[2 * carriers[i]];
      first += weighted;
      second += g * weighted;
      withOffsets += weighted * values[2 * carriers[i] + 1];
    }
    sum = first;
    squares = second;
    product = withOffsets;
  }

  /** The length of g less its mean, if the called slots have this Σw. */
  double length(double weight) {
    return Math.sqrt(squares - sum * sum / weight);
  }
}
