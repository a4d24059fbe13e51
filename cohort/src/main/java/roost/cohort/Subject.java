package roost.cohort;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One phenotype as a scan tests it.
 *
 * @param spread the unit of a linear phenotype's predictions
 */
@SuppressWarnings("ArrayRecordComponent")
record Subject(
    String name,
    double[][] design,
    double[] values,
    @Nullable Predictions predictions,
    double spread,
    boolean hasOneSpread) {
  static Subject of(
      String name, Table table, int column, Recipe recipe, @Nullable Predictions predictions) {
    double[] values = table.phenotypes()[column];
    boolean oneSpread = recipe.shape().traits().hasOneSpread(name);
    if (predictions == null || Traits.isCaseControl(name)) {
      return new Subject(name, table.design(), values, predictions, 1, oneSpread);
    }
    double[] present = new double[values.length];
    Arrays.fill(present, Double.NaN);
    recipe
        .batches()
        .present()
        .forEach(batch -> Arrays.fill(present, batch.firstSample(), batch.end(), 0));
    double spread = LinearFit.spread(Called.of(table.design(), values, present, present));
    return new Subject(name, table.design(), values, predictions, spread, oneSpread);
  }

  boolean isCaseControl() {
    return Traits.isCaseControl(name);
  }

  Called at(int contig, double[] calls) {
    double[] offsets =
        predictions == null ? new double[values.length] : predictions.without(contig);
    if (isCaseControl()) {
      return Called.of(design, values, offsets, calls);
    }
    double[] left = new double[values.length];
    Arrays.setAll(left, i -> values[i] - spread * offsets[i]);
    return Called.of(design, left, new double[values.length], calls);
  }

  Reference fit(Called called) {
    double tolerance = predictions == null ? LinearFit.TOLERANCE : LinearFit.PREDICTED_TOLERANCE;
    return isCaseControl()
        ? CaseControlFit.of(called)
        : LinearFit.of(called, tolerance, hasOneSpread);
  }
}
