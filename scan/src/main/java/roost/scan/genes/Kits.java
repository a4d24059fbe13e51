package roost.scan.genes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a set's calls differ within the batches, by the study's slots.
 *
 * @param pieces see {@link Batches#piecesOf}
 * @param sameSites whether all lists that cover it have all variants of its rows
 */
@SuppressWarnings("ArrayRecordComponent")
record Kits(int @Nullable [] pieces, boolean sameSites, List<Lack> lacks, Patterns patterns) {
  /**
   * Which of a set's variants each slot lacks. The arrays are empty if none lacks any.
   *
   * @param hashes of those
   * @param counts how many they are
   * @param variants how many the set has
   */
  record Patterns(int[] hashes, int[] counts, int variants) {}

  Kits withoutGaps() {
    return new Kits(
        pieces, sameSites, List.of(), new Patterns(new int[0], new int[0], patterns.variants));
  }

  /** About the heap that it takes. */
  long bytes() {
    return Integer.BYTES * (2L * patterns.hashes.length + (pieces == null ? 0 : pieces.length))
        + lacks.stream().mapToLong(Lack::bytes).sum();
  }
}
