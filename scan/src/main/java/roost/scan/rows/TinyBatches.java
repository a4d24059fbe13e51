package roost.scan.rows;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.levels.LevelFit;
import roost.scan.stats.PValues;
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

  /** What the listing explains is only an estimate, which leaves out the covariates. */
  private static final double MARGIN = 2;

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
    if (!(Math.abs(moved * row.statistic()) > GuardedRow.KEPT)) {
      return OptionalDouble.empty();
    }
    // The shares may be nearly the phenotype, so the fit takes no more than the listing explains.
    double kept = Math.clamp(1 - MARGIN * explainedByListing(row), 0, 1);
    double most = PValues.log10Normal(kept * PValues.normalDeviate(row.log10P()));
    if ((most - row.log10P()) * PValues.LN_10 <= GuardedRow.KEPT) {
      return OptionalDouble.empty();
    }
    return row.log10PBeside(List.of(shares), List.of()).stream()
        .map(refitted -> Math.min(refitted, most))
        .findAny();
  }

  /**
   * The share of the row's score that is expected if tiny batches list only what they carry. One
   * that would have no carrier with a chance of p then has p / (1 − p) too many copies. Together
   * that is no more than the tiny batches' samples without a call would have had.
   */
  private double explainedByListing(GuardedRow row) {
    BitSet used = row.used();
    double level = used.stream().mapToDouble(row::residual).average().orElse(0);
    double[] copiesAndScore = new double[2];
    LevelFit.Genotype.of(row.variant().calls().carriers())
        .addTo(
            (slot, g) -> {
              if (used.get(slot)) {
                copiesAndScore[0] += g;
                copiesAndScore[1] += g * (row.residual(slot) - level);
              }
            });
    double mean = copiesAndScore[0] / row.usable();
    double lacking = 0;
    double excess = 0;
    double score = 0;
    for (int slot : slots) {
      if (used.get(slot)) {
        double own = mean / Math.expm1(mean / shares[slot]);
        excess += own;
        score += own * (row.residual(slot) - level);
      } else if (row.isUsable(slot)) {
        lacking += mean;
      }
    }
    double share = Math.min(1, lacking / excess) * score / copiesAndScore[1];
    return Double.isNaN(share) ? 0 : share;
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
