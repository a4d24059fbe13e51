package roost.scan.fit;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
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

  static void refuseChanged(Model model, FittedTable fitted, Table table, int[] rows, String path)
      throws BadInputException {
    List<Recipe.Spread> spreads = model.recipe().spreads();
    OptionalInt first =
        fitted.covariates().isEmpty()
            ? FirstSample.among(model.samples(), rows, table)
            : OptionalInt.empty();
    Map<String, LevelCounts> levels = new LinkedHashMap<>();
    for (int i = 0; i < spreads.size(); i++) {
      Covariates.Name name = spreads.get(i).name();
      double[] now = values(spreads.get(i), table.covariates(), rows);
      if (i < fitted.covariates().size()
          ? fitted.covariates().get(i).differFrom(now)
          : new CovariateMoments(spreads.get(i), now, first).showAChange()) {
        throw changed(name.covariate(), path);
      }
      if (!name.level().isEmpty()) {
        levels
            .computeIfAbsent(name.covariate(), _ -> new LevelCounts(rows.length))
            .add(spreads.get(i));
      }
    }
    int[] listed = Arrays.stream(rows).filter(row -> row != Table.NO_ROW).toArray();
    for (Map.Entry<String, LevelCounts> covariate : levels.entrySet()) {
      Map<Covariates.Name, Long> sizes =
          table.covariates().sizesOfLevels(covariate.getKey(), listed);
      if (covariate.getValue().showAChange(sizes)) {
        throw changed(covariate.getKey(), path);
      }
    }
  }

  private static BadInputException changed(String covariate, String path) {
    return new BadInputException(
        "Covariate %s has another scale or coding than when the model %s was fitted, so the model can't predict new samples. Run roost fit again, or give the column as it was."
            .formatted(covariate, path));
  }
}
