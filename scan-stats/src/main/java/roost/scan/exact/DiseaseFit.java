package roost.scan.exact;

import java.util.Optional;
import roost.scan.stats.FittedDisease;

/** A disease's fit on all of its samples, from which its exact rows start. */
public interface DiseaseFit extends FittedDisease {
  /** About each slot's xᵀH⁻¹x. */
  @FunctionalInterface
  interface RoughSpreads {
    void read(int from, int count, float[] into);
  }

  /** They give Firth's fit a better first step than their mean does. */
  default Optional<RoughSpreads> roughSpreads() {
    return Optional.empty();
  }

  /** By slot, as {@link Odds} has them. */
  float[] odds();

  /** Σwxxᵀ in the places of {@link roost.scan.sums.Layout}, or nothing if it is not known. */
  double[] matrix();

  WholeFit.Deep deep();

  /** No more covariates are not redundant among its samples. */
  int slopes();

  /** The same among those whose outcome is not certain. */
  int varyingSlopes();

  /** Whether any outcome is certain, or so nearly that Firth's fit can't start from there. */
  boolean hasCertain();

  /** The same object for all of its rows. */
  SoftFit softFit();
}
