package roost.scan.fit;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.scan.table.Covariates;
import roost.scan.table.Table;

/**
 * Tells from a model's own samples if a covariate still means what it did. Values are in the fit's
 * standard deviations from its mean. See journal/model-fits-table.md.
 */
final class CovariateCheck {
  /** Lets ages be brought up to date. */
  static final double MOST_SHIFT = 0.5;

  /** What storing a value as a float may change, with room to spare. */
  private static final double ROUNDING = 1e-4;

  private static final double CORRECTED_SHARE = 0.05;

  /** If most values have moved, as rounded ones do: by how much of their spread. */
  private static final double MOST_DRIFT = 0.1;

  /** The share that may then have been corrected as well. */
  private static final double CORRECTED_BESIDE_DRIFT = 0.02;

  private CovariateCheck() {}

  /**
   * NaN where there is none.
   *
   * @param rows the table's row for each of the model's samples, or {@link Table#NO_ROW}
   */
  static double[] values(Recipe.Spread fitted, Covariates covariates, int[] rows)
      throws BadInputException {
    int[] listed = IntStream.range(0, rows.length).filter(i -> rows[i] != Table.NO_ROW).toArray();
    double[] raw =
        covariates.column(fitted.name(), Arrays.stream(listed).map(i -> rows[i]).toArray());
    double[] values = new double[rows.length];
    Arrays.fill(values, Double.NaN);
    for (int i = 0; i < raw.length; i++) {
      values[listed[i]] = (raw[i] - fitted.mean()) / fitted.deviation();
    }
    return values;
  }

  static void refuseChanged(
      Recipe recipe, FittedTable fitted, Covariates covariates, int[] rows, String model)
      throws BadInputException {
    List<Recipe.Spread> spreads = recipe.spreads();
    for (int i = 0; i < spreads.size(); i++) {
      Covariates.Name name = spreads.get(i).name();
      double[] now = values(spreads.get(i), covariates, rows);
      if (i < fitted.covariates().size()
          ? isRecoded(fitted.covariates().get(i).beside(now))
          : new CovariateMoments(now, !name.level().isEmpty()).showAChange()) {
        throw new BadInputException(
            "Covariate %s has another scale or coding than when the model %s was fitted, so the model can't predict new samples. Run roost fit again, or give the column as it was."
                .formatted(name.covariate(), model));
      }
    }
  }

  private static boolean isRecoded(Witnesses.Pairs pairs) {
    double[] changes = new double[pairs.then().length];
    Arrays.setAll(changes, i -> pairs.now()[i] - pairs.then()[i]);
    double shift = Witnesses.median(changes);
    Arrays.setAll(changes, i -> Math.abs(changes[i] - shift));
    return Math.abs(shift) > MOST_SHIFT
        || leavesItsRange(pairs)
        || !(areCorrections(changes, pairs.then()) || areSlight(changes, pairs.then()));
  }

  /** One site's new unit changes few values, but corrections don't go so far out. */
  private static boolean leavesItsRange(Witnesses.Pairs pairs) {
    double limit = 2 * (1 + Arrays.stream(pairs.then()).map(Math::abs).max().orElse(0));
    return Arrays.stream(pairs.now()).filter(v -> Math.abs(v) > limit).count() > Witnesses.FEW;
  }

  private static boolean areCorrections(double[] changes, double[] then) {
    return Arrays.stream(Witnesses.sides(then))
        .allMatch(
            side ->
                Arrays.stream(side).filter(i -> changes[i] > ROUNDING).count()
                    <= Math.max(Witnesses.FEW, CORRECTED_SHARE * side.length));
  }

  private static boolean areSlight(double[] changes, double[] then) {
    double median = Witnesses.median(then);
    double changed = 0;
    double spread = 0;
    for (int[] side : Witnesses.sides(then)) {
      changed += trimmedSquares(Arrays.stream(side).mapToDouble(i -> changes[i]).toArray());
      spread += trimmedSquares(Arrays.stream(side).mapToDouble(i -> then[i] - median).toArray());
    }
    return changed <= MOST_DRIFT * MOST_DRIFT * spread;
  }

  private static double trimmedSquares(double[] values) {
    long kept = (long) ((1 - CORRECTED_BESIDE_DRIFT) * values.length);
    return Arrays.stream(values).map(value -> value * value).sorted().limit(kept).sum();
  }
}
