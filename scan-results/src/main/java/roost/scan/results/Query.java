package roost.scan.results;

import java.util.List;
import roost.scan.cells.IdChoice;
import roost.scan.text.Place;

/**
 * Which rows to read.
 *
 * @param spans in order, and apart
 * @param maxP below 1, only rows whose printed P is at most that
 */
public record Query(List<Place.Span> spans, double maxP, IdChoice ids) {
  public static final Query ALL = new Query(List.of(Place.Span.ALL), 1);

  /** Far less than a sixth digit, and far more than the rounding of a logarithm. */
  private static final double SLACK = 1e-10;

  public Query {
    checkMaxP(maxP);
  }

  public Query(List<Place.Span> spans, double maxP) {
    this(spans, maxP, IdChoice.ANY);
  }

  public static void checkMaxP(double maxP) {
    if (!(maxP > 0 && maxP <= 1)) {
      throw new IllegalArgumentException(
          "--max-p must be above 0 and at most 1, not %s.".formatted(maxP));
    }
  }

  static boolean isAtMost(double minusLog10P, double limit) {
    return minusLog10P >= -Math.log10(limit) - SLACK;
  }

  boolean admits(String row, boolean ofGenes) {
    return (maxP == 1 || isAtMost(PrintedRows.minusLog10P(row, ofGenes), maxP))
        && (ids.isAny() || ids.admits(PrintedRows.cell(row, 2)));
  }
}
