package roost.scan.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/**
 * Covariate values so far out that the others' differences are lost in the sums. Without those
 * samples the covariate seems constant, and a row would wrongly leave it out.
 */
final class Outliers {
  /** So many times the others' sum of squares. See journal/scan-statistics.md. */
  private static final double DWARFING = 1e8;

  private record Outlier(int column, int row, double value) {}

  private final Table table;
  private final int[] rows;

  /** Looked for on demand, since most scans never leave a covariate out. */
  private @Nullable List<Outlier> found;

  /** Takes the table's rows that have slots. */
  Outliers(Table table, int[] rows) {
    this.table = table;
    this.rows = rows;
  }

  /** Fails if one of a phenotype's samples has such a value. */
  synchronized void refuse(Trait trait) throws BadInputException {
    if (found == null) {
      found = new ArrayList<>();
      for (int column = 0; column < table.covariates().columns(); column++) {
        find(column, found);
      }
    }
    Phenotype phenotype = table.phenotypes().get(trait.index());
    for (Outlier outlier : found) {
      if (phenotype.usable().get(outlier.row())) {
        throw new BadInputException(
            "Covariate %s is %s for sample %s, which is too far from its other values to adjust %s for it. Write NA if that means missing, or transform the covariate."
                .formatted(
                    table.covariates().name(outlier.column()),
                    outlier.value(),
                    table.shownId(outlier.row()),
                    trait.name()));
      }
    }
  }

  private void find(int column, List<Outlier> into) {
    double[] values = table.covariates().column(column, rows);
    double median = Arrays.stream(values).sorted().toArray()[values.length / 2];
    double least =
        beyondGap(
            Arrays.stream(values)
                .map(value -> Math.abs(value - median))
                .filter(distance -> distance > 0)
                .sorted()
                .toArray());
    for (int i = 0; i < values.length; i++) {
      if (Math.abs(values[i] - median) >= least) {
        into.add(new Outlier(column, rows[i], values[i]));
      }
    }
  }

  /** The least of some sorted distances from which on they dwarf the larger part before. */
  private static double beyondGap(double[] distances) {
    double before = 0;
    for (int i = 0; i < distances.length; i++) {
      double square = distances[i] * distances[i];
      if (2 * i >= distances.length && (distances.length - i) * square > DWARFING * before) {
        return distances[i];
      }
      before += square;
    }
    return Double.POSITIVE_INFINITY;
  }
}
