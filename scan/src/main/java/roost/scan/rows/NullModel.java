package roost.scan.rows;

import java.util.Arrays;
import roost.scan.stats.LinearFit;
import roost.scan.stats.Trait;
import roost.scan.sums.Design;
import roost.scan.sums.Grid;
import roost.scan.sums.Panel;
import roost.scan.table.Phenotype;

/** One phenotype's residuals, by slot, as a {@link Panel} holds them. No other plays a part. */
final class NullModel {
  private final Trait trait;
  private final double[] residuals;

  NullModel(int index, Phenotype phenotype, int[] rows, Design design) {
    residuals = phenotype.values(rows);
    int[] usable = takeUsable(residuals);
    double unit = standardise(usable);
    LinearFit.removeCovariates(design, usable, residuals);
    putOnGrid(usable, 1);
    trait =
        new Trait(
            index,
            phenotype.name(),
            true,
            usable.length,
            phenotype.rank(),
            unit,
            slot -> phenotype.value(rows[slot]));
  }

  /** Lists the slots that have a value, and gives the others 0. */
  private int[] takeUsable(double[] values) {
    int[] usable = new int[values.length];
    int count = 0;
    for (int slot = 0; slot < values.length; slot++) {
      if (Double.isNaN(values[slot])) {
        values[slot] = 0;
      } else {
        usable[count++] = slot;
      }
    }
    return Arrays.copyOf(usable, count);
  }

  /** Centres the values, makes their squares add up to the slots, and returns the scale. */
  private double standardise(int[] usable) {
    double origin = usable.length == 0 ? 0 : residuals[usable[0]];
    double sum = 0;
    for (int slot : usable) {
      sum += residuals[slot] - origin;
    }
    double mean = origin + sum / usable.length;
    double squares = 0;
    for (int slot : usable) {
      residuals[slot] -= mean;
      squares += residuals[slot] * residuals[slot];
    }
    double unit = squares > 0 ? Math.sqrt(squares / residuals.length) : 1;
    putOnGrid(usable, unit);
    return unit;
  }

  private void putOnGrid(int[] usable, double unit) {
    Grid grid = new Grid(residuals.length);
    for (int slot : usable) {
      double residual = grid.round(residuals[slot] / unit);
      residuals[slot] = residual == 0 ? grid.step() : residual;
    }
  }

  Trait trait() {
    return trait;
  }

  double[] residuals() {
    return residuals;
  }
}
