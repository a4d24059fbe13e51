package roost.scan.rows;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.levels.LevelFit;
import roost.scan.sums.Calls;
import roost.scan.sums.SampleLists;

/**
 * Guards the rows of variants that only some tiny batches list. A batch that lists only what it
 * carries has such a variant at about one over its size, so a phenotype that follows the size would
 * make it a hit. Immutable.
 */
final class TinyBatches {
  private static final int MOST_SAMPLES = 64;

  /** Fewer batches can't add up to a hit. */
  private static final int FEWEST = 10;

  private final int lists;

  /** By slot: one over its batch's size, or 0 if that is not tiny. */
  private final float[] shares;

  private final int[] slots;

  private TinyBatches(SampleLists all) {
    lists = all.size();
    int[] sizes = new int[all.slots() + 1];
    for (int list = 0; list < lists; list++) {
      for (int slot : all.slotOfColumn(list)) {
        sizes[slot] = Math.max(sizes[slot], all.slotOfColumn(list).length);
      }
    }
    shares = new float[all.slots()];
    slots = IntStream.range(0, shares.length).filter(slot -> sizes[slot] <= MOST_SAMPLES).toArray();
    Arrays.stream(slots).forEach(slot -> shares[slot] = 1f / sizes[slot]);
  }

  static @Nullable TinyBatches among(SampleLists all) {
    long tiny =
        IntStream.range(0, all.size())
            .filter(list -> all.slotOfColumn(list).length <= MOST_SAMPLES)
            .count();
    return tiny < FEWEST ? null : new TinyBatches(all);
  }

  /** That of a fit with the shares as a covariate, if they can have moved the row much. */
  OptionalDouble log10P(GuardedRow row) {
    Calls calls = row.variant().calls();
    if (calls.lists().cardinality() == lists) {
      return OptionalDouble.empty();
    }
    double count = 0;
    double sum = 0;
    double squares = 0;
    double products = 0;
    double spread = 0;
    for (int slot : slots) {
      if (row.isUsable(slot)) {
        double residual = row.residual(slot);
        count++;
        sum += shares[slot];
        squares += (double) shares[slot] * shares[slot];
        products += shares[slot] * residual;
        spread += residual * residual;
      }
    }
    double centred = squares - sum * sum / row.usable();
    double variance = spread / count;
    if (!(centred > 1e-6 * squares
        && Math.abs(products) > GuardedRow.CLEAR * Math.sqrt(centred * variance))) {
      return OptionalDouble.empty();
    }
    double moved = products / centred * alongShares(calls, row.used()) / Math.sqrt(variance);
    return Math.abs(moved * row.statistic()) > GuardedRow.KEPT
        ? row.log10PBeside(List.of(shares), List.of())
        : OptionalDouble.empty();
  }

  /** The shares' product with the centred genotype, over its length. */
  private double alongShares(Calls calls, BitSet used) {
    double[] sums = new double[3];
    LevelFit.Genotype.of(calls.carriers())
        .addTo(
            (slot, g) -> {
              if (used.get(slot)) {
                sums[0] += g;
                sums[1] += g * g;
                sums[2] += g * shares[slot];
              }
            });
    double mean = sums[0] / used.cardinality();
    double ofAll = Arrays.stream(slots).filter(used::get).mapToDouble(slot -> shares[slot]).sum();
    return (sums[2] - mean * ofAll) / Math.sqrt(sums[1] - mean * sums[0]);
  }
}
