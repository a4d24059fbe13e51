package roost.scan.genes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a set's calls differ within the batches, by the study's slots.
 *
 * @param pieces see {@link Batches#piecesOf}
 * @param sameSites whether all lists that cover it have all variants of its rows
 * @param patterns see {@link Gaps#patterns}
 */
@SuppressWarnings("ArrayRecordComponent")
record Kits(int @Nullable [] pieces, boolean sameSites, List<Lack> lacks, int[] patterns) {
  /** About the heap that it takes. */
  long bytes() {
    return (long) Integer.BYTES * (patterns.length + (pieces == null ? 0 : pieces.length))
        + lacks.stream().mapToLong(Lack::bytes).sum();
  }
}
