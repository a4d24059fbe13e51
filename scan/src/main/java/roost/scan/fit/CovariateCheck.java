package roost.scan.fit;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.scan.table.Covariates;
import roost.scan.table.Table;

/**
 * Tells from a model's own samples if a covariate still means what it did. The table may have lost
 * any of them, so a change is what no such loss explains. See journal/model-fits-table.md.
 *
 * <p>Values are in the fit's standard deviations from its mean, so their mean square was 1.
 */
final class CovariateCheck {
  private static final int SUMS = 64;

  /** Lets ages be brought up to date. */
  private static final double SHIFT_OF_NUMBERS = 0.5;

  private static final double SHIFT_OF_LEVELS = 0.1;
  private static final double MOST_VARIANCE_RATIO = 2;

  /** How many times the others' variance the lost samples may have had. */
  private static final double SPREAD_OF_LOST = 100;

  /** The mean square of the changes that corrections may bring. */
  private static final double MOST_CHANGE = 0.3;

  /** Over five times a sketch's relative error. */
  private static final double SKETCH_MARGIN = 2;

  private final double[] values;
  private final boolean isLevel;
  private final double kept;
  private final double mean;
  private final double square;

  /**
   * @param rows the table's row for each of the model's samples, or {@link Table#NO_ROW}
   */
  CovariateCheck(Recipe.Spread fitted, Covariates covariates, int[] rows) throws BadInputException {
    int[] listed = IntStream.range(0, rows.length).filter(i -> rows[i] != Table.NO_ROW).toArray();
    double[] raw =
        covariates.column(fitted.name(), Arrays.stream(listed).map(i -> rows[i]).toArray());
    values = new double[rows.length];
    int count = 0;
    for (int i = 0; i < raw.length; i++) {
      if (!Double.isNaN(raw[i])) {
        values[listed[i]] = (raw[i] - fitted.mean()) / fitted.deviation();
        count++;
      }
    }
    isLevel = !fitted.name().level().isEmpty();
    kept = (double) count / rows.length;
    mean = Arrays.stream(values).sum() / Math.max(1, count);
    square = Arrays.stream(values).map(value -> value * value).sum() / Math.max(1, count);
  }

  static void refuseChanged(
      Recipe recipe, FittedTable fitted, Covariates covariates, int[] rows, String model)
      throws BadInputException {
    List<Recipe.Spread> spreads = recipe.spreads();
    for (int i = 0; i < spreads.size(); i++) {
      CovariateCheck now = new CovariateCheck(spreads.get(i), covariates, rows);
      if (now.hasGrownOrMoved()
          || now.hasShrunk()
          || (i < fitted.sketches().size() && now.differsFrom(fitted.sketches().get(i)))) {
        throw new BadInputException(
            "Covariate %s has another scale or coding than when the model %s was fitted, so the model can't predict new samples. Run roost fit again, or give the column as it was."
                .formatted(spreads.get(i).name().covariate(), model));
      }
    }
  }

  private boolean hasGrownOrMoved() {
    double shift = Math.abs(mean) - (isLevel ? SHIFT_OF_LEVELS : SHIFT_OF_NUMBERS);
    return kept * square + (shift > 0 ? squaresToBalance(shift) : 0) > MOST_VARIANCE_RATIO;
  }

  /** A minority may be as narrow as it likes, and a withdrawn site leaves its column constant. */
  private boolean hasShrunk() {
    double variance = square - mean * mean;
    double balance = squaresToBalance(mean);
    double ofLost =
        (1 - kept) * SPREAD_OF_LOST * variance + (balance < MOST_VARIANCE_RATIO ? balance : 0);
    return !isLevel
        && kept > 0.5
        && variance > 1e-12 * square
        && kept * square + ofLost < 1 / MOST_VARIANCE_RATIO;
  }

  /** The least that the lost samples gave to the mean square, if the others have this mean. */
  private double squaresToBalance(double shift) {
    return kept * shift * kept * shift / (1 - kept);
  }

  /** Finds what leaves the mean and variance alone, such as a component with the other sign. */
  private boolean differsFrom(double[] fitted) {
    double[] now = sketch();
    double change =
        IntStream.range(0, SUMS)
            .mapToDouble(i -> (now[i] - fitted[i]) * (now[i] - fitted[i]))
            .sum();
    double ofLost = kept == 1 ? 0 : Math.max(0, 1 - kept * square);
    return change / values.length > SKETCH_MARGIN * ofLost + MOST_CHANGE;
  }

  /** Sums with fixed random signs. Two columns' sketches are about as far apart as they are. */
  double[] sketch() {
    Random signs = new Random(SUMS);
    double[] sums = new double[SUMS];
    for (int i = 0; i < values.length; i++) {
      sums[i % SUMS] += signs.nextBoolean() ? values[i] : -values[i];
    }
    return sums;
  }
}
