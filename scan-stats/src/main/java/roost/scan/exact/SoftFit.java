package roost.scan.exact;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Firth's fit of a disease without a genotype, which is made on first use. It gives each group
 * without cases half a case, so the rows of such a disease start their own from here. Thread-safe.
 */
public final class SoftFit {
  private double @Nullable [] coefficients;

  /** What x is multiplied by and added to the offsets, unless floats won't do. */
  synchronized Optional<double[]> coefficients(DiseaseFit disease, Tiles tiles, Sweeper sweeper) {
    if (coefficients == null) {
      coefficients = fit(disease, tiles, sweeper);
    }
    return coefficients.length == 0 ? Optional.empty() : Optional.of(coefficients);
  }

  private static double[] fit(DiseaseFit disease, Tiles tiles, Sweeper sweeper) {
    FitSamples samples = new FitSamples(tiles);
    BitSet all = new BitSet();
    all.set(0, tiles.design.slots());
    samples.take(disease, all);
    samples.restart(disease.offsets());
    Climb climb = new PenalisedClimb(samples);
    climb.startLevel();
    Climb.runTogether(List.of(climb), sweeper);
    return climb.hasArrived() ? climb.coefficients : new double[0];
  }
}
