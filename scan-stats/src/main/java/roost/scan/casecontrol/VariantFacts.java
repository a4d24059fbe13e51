package roost.scan.casecontrol;

import org.jspecify.annotations.Nullable;
import roost.scan.sums.Calls;

/**
 * A variant, and what the first core to need it has found out for those that test it against other
 * diseases. Two may find the same at once, which does no harm.
 */
public final class VariantFacts {
  final Calls calls;

  /** Each as {@link Genotype} gives it, and null or NaN until then. */
  volatile double missingShare = Double.NaN;

  volatile @Nullable Boolean isWhole;

  @SuppressWarnings("VolatileArrayField") // It is filled before it is set.
  volatile double @Nullable [] baseline;

  public VariantFacts(Calls calls) {
    this.calls = calls;
  }
}
