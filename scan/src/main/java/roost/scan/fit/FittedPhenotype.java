package roost.scan.fit;

import java.util.Arrays;
import java.util.BitSet;
import roost.api.BadInputException;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/**
 * A phenotype as its fit saw it. See journal/model-fits-table.md.
 *
 * @param exact whether the agreement was measured, and not estimated from a summary
 */
record FittedPhenotype(boolean linear, Agreement agreement, boolean exact) {
  /** If the number of samples differs by less than this share, so little is left to chance. */
  private static final double SAME_SAMPLES = 0.05;

  private static final double ERRORS_IN_SAME_SAMPLES = 2;
  private static final double ERRORS_IN_ANY_SAMPLES = 4;

  /** With less than this share of its agreement left, a column holds another phenotype. */
  private static final double LEAST_SHARE = 0.25;

  /** Rows without genotypes, such as a spreadsheet's mean, don't make a disease a measurement. */
  void checkKind(Phenotype now, int[] rows, String path) throws BadInputException {
    BitSet known = new BitSet();
    Arrays.stream(rows).filter(row -> row != Table.NO_ROW).forEach(known::set);
    if (linear ? now.kind() != Phenotype.Kind.LINEAR : !now.isDiseaseAmong(known::get)) {
      throw new BadInputException(
          "Phenotype %s was %s when the model of %s was fitted, and is now %s. Run roost fit again, or give the column as it was."
              .formatted(now.name(), kind(linear), path, kind(!linear)));
    }
  }

  private static String kind(boolean linear) {
    return linear ? "a measurement" : "case/control";
  }

  boolean contradicts(Agreement now) {
    double then = agreement.correlation();
    boolean lost =
        Math.abs(now.samples() - agreement.samples()) <= SAME_SAMPLES * agreement.samples()
            && now.correlation() * then < (exact ? LEAST_SHARE * then * then : 0)
            && Math.abs(now.errorsAbove(then)) > ERRORS_IN_SAME_SAMPLES;
    return lost || isBelow(now, Math.min(0, then));
  }

  /**
   * Some of a fit's samples, such as those without relatives, may be predicted no better than 0.
   */
  static boolean isBelow(Agreement now, double least) {
    return now.errorsAbove(least) < -ERRORS_IN_ANY_SAMPLES;
  }
}
