package roost.scan.stats;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.sums.Calls;
import roost.scan.sums.Layout;
import roost.scan.sums.Panel;

/**
 * One variant and one phenotype.
 *
 * @param lane the phenotype's place in the panel
 * @param samples its sums over the called samples
 * @param carriers its sums over the carriers, with g in units
 */
@SuppressWarnings("ArrayRecordComponent")
public record Subject(
    Trait trait, Calls calls, Panel panel, int lane, double[] samples, double[] carriers) {
  double residual(int slot) {
    return panel.residual(slot, lane);
  }

  int count() {
    return (int) samples[Layout.COUNT];
  }

  /** Σg. */
  double copies() {
    return carriers[Layout.COPIES] / UNITS_PER_COPY;
  }

  /** Whether it has one allele only, and samples enough whatever is redundant. */
  boolean isPlainlyMonomorphic() {
    return (copies() == 0 || copies() == 2.0 * count()) && count() - trait.rank() >= 2;
  }

  /** Those of some slots that have the phenotype. */
  int[] usable(BitSet slots) {
    int[] found = new int[slots.cardinality()];
    int size = 0;
    for (int from = slots.nextSetBit(0), to; from >= 0; from = slots.nextSetBit(to)) {
      to = slots.nextClearBit(from);
      for (int slot = from; slot < to; slot++) {
        found[size] = slot;
        size += residual(slot) == 0 ? 0 : 1;
      }
    }
    return size == found.length ? found : Arrays.copyOf(found, size);
  }
}
