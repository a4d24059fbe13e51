package roost.scan.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.LinearFit;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Trait;
import roost.scan.sums.Grid;
import roost.scan.sums.Panel;
import roost.scan.support.DoubleStore;
import roost.scan.support.Indexes;
import roost.scan.table.Predictions;
import roost.scan.tails.Shape;

/** One phenotype's residuals, by slot, as a {@link Panel} holds them. No other plays a part. */
final class NullModel {
  private final Trait trait;
  private final double[] residuals;
  private final int[] usable;
  private final boolean isFitted;

  static NullModel of(Study study, int index) {
    Trait plain = study.traits().get(index);
    return new NullModel(plain, study.values(index), plain.values(), study.covariates());
  }

  /** For the phenotype less its predictions, which count in its standard deviations. */
  static NullModel less(Predictions.Line line, Study study, int index, Runnable progress) {
    Trait plain = study.traits().get(index);
    double spread = study.spread(index, progress);
    double[] values = study.values(index);
    double[] predicted = line.of(study.rowOfSlot());
    Arrays.setAll(values, slot -> values[slot] - spread * predicted[slot]);
    IntToDoubleFunction prediction = line.byPlaceIn(study.rowOfSlot());
    return new NullModel(
        plain,
        values,
        slot -> plain.values().applyAsDouble(slot) - spread * prediction.applyAsDouble(slot),
        study.covariates());
  }

  /** Takes the values by slot, both as an array to take over and as a function. */
  private NullModel(
      Trait plain, double[] all, IntToDoubleFunction values, RawCovariates covariates) {
    residuals = all;
    usable = takeUsable(residuals);
    double unit = standardise(usable);
    isFitted = LinearFit.removeCovariates(covariates, usable, residuals) >= plain.rank();
    putOnGrid(usable, 1);
    trait = new Trait(plain.index(), plain.name(), true, usable.length, plain.rank(), unit, values);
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

  /** What the covariates leave of the usable slots' values. */
  double[] left(Study study, Runnable progress) {
    double[] own = Indexes.pick(residuals, usable);
    if (!isFitted) {
      LinearFit.removeRawCovariates(study.covariates(), usable, progress, own);
    }
    return own;
  }

  /** Null if Student's P is to stand in every row. */
  @Nullable Shape shape(Study study, DoubleStore store, Runnable progress) {
    if (study.table().studentP()) {
      return null;
    }
    double[] own = left(study, progress);
    double[] values = study.values(trait.index());
    Shape shape =
        Shape.find(
            study.features(), usable, own, slot -> values[slot] / trait.unit(), trait.rank());
    try {
      return shape == null ? null : shape.movedTo(store);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Trait trait() {
    return trait;
  }

  double[] residuals() {
    return residuals;
  }
}
