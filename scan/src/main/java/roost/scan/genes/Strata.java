package roost.scan.genes;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Groups of slots that each get an intercept. They are numbered by their first slots, so equal
 * groups give equal numbers. Immutable.
 */
final class Strata {
  private final int[] ofSlot;
  private final int count;

  /** Slots with the same label are together. */
  Strata(int slots, IntUnaryOperator label) {
    ofSlot = new int[slots];
    Map<Integer, Integer> numbers = new HashMap<>();
    for (int slot = 0, last = 0; slot < slots; slot++) {
      int own = label.applyAsInt(slot);
      ofSlot[slot] =
          slot > 0 && own == last
              ? ofSlot[slot - 1]
              : numbers.computeIfAbsent(own, _ -> numbers.size());
      last = own;
    }
    count = numbers.size();
  }

  int of(int slot) {
    return ofSlot[slot];
  }

  int count() {
    return count;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Strata strata && Arrays.equals(ofSlot, strata.ofSlot);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ofSlot);
  }
}
