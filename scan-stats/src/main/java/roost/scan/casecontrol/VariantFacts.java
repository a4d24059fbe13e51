package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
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

  /** How many carriers have at least 1, 2, 4 and so on units, or −1 until that is asked. */
  final AtomicIntegerArray atLeast;

  public VariantFacts(Calls calls) {
    this.calls = calls;
    int[] counts = new int[Character.SIZE + 1];
    counts[0] = calls.carriers().size();
    Arrays.fill(counts, 1, Character.SIZE, -1);
    atLeast = new AtomicIntegerArray(counts);
  }
}
