package roost.scan.rows;

import java.util.Arrays;
import java.util.stream.IntStream;
import roost.scan.stats.Equations;
import roost.scan.stats.LogisticFit;
import roost.scan.sums.Design;
import roost.scan.sums.Grid;
import roost.scan.sums.Moments;
import roost.scan.sums.Panel;
import roost.scan.table.Phenotype;

/** One phenotype's residuals, by slot, as a {@link Panel} holds them. No other plays a part. */
final class NullModel {
  /** With this share of the slots as its pivot, a covariate keeps seven digits in the sums. */
  private static final double WELL_CONDITIONED = 1e-6;

  private static final int SAMPLED_SLOTS = 1000;

  private final Trait trait;
  private final Design design;
  private final double[] residuals;

  NullModel(int index, Phenotype phenotype, Slots slots, Design shared) {
    residuals = phenotype.values(slots.rows());
    int[] usable = takeUsable(residuals);
    design = chooseDesign(slots, shared, usable, phenotype.rank());
    boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    double unit = 1;
    if (linear) {
      unit = standardise(usable);
    } else {
      for (int slot : usable) {
        residuals[slot] -= 0.5;
      }
      LogisticFit.fit(design, usable, residuals);
    }
    trait = new Trait(index, phenotype.name(), linear, usable.length, phenotype.rank(), unit);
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

  /**
   * The shared design won't do where a covariate varies far less among the phenotype's samples than
   * among all. A sample of them mostly shows that none does.
   */
  private static Design chooseDesign(Slots slots, Design shared, int[] usable, int rank) {
    int stride = usable.length / SAMPLED_SLOTS + 1;
    int[] sample =
        IntStream.range(0, usable.length / stride).map(i -> usable[i * stride]).toArray();
    if (factor(shared, sample).keptSlopes() == shared.layout().slopes()) {
      return shared;
    }
    Equations all = factor(shared, usable);
    if (all.rank() == rank || all.keptSlopes() == shared.layout().slopes()) {
      return shared;
    }
    Design own = slots.design(usable);
    return own.layout().slopes() > all.keptSlopes() ? own : shared;
  }

  private static Equations factor(Design design, int[] slots) {
    Equations equations = new Equations(design, WELL_CONDITIONED);
    equations.factor(new Moments(design).of(slots));
    return equations;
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
    Grid grid = new Grid(residuals.length);
    for (int slot : usable) {
      double residual = grid.round(residuals[slot] / unit);
      residuals[slot] = residual == 0 ? grid.step() : residual;
    }
    return unit;
  }

  Trait trait() {
    return trait;
  }

  Design design() {
    return design;
  }

  double[] residuals() {
    return residuals;
  }
}
