package roost.scan.rows;

import org.jspecify.annotations.Nullable;
import roost.scan.sums.Calls;
import roost.scan.text.Site;

/**
 * A variant that waits to be tested.
 *
 * @param halved whether g counts half, as on Y and MT
 * @param repeated whether a file has it twice, so that it has no calls
 */
record Variant(
    Site site, boolean halved, boolean repeated, Calls calls, @Nullable Haploids haploids) {
  /** The heap that it takes in a block. */
  long bytes() {
    return site.cells().length() + calls.bytes() + (haploids == null ? 0 : haploids.bytes());
  }
}
