package roost.scan.rows;

import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.sums.Calls;

/**
 * A variant that waits to be tested.
 *
 * @param site the first six cells of its rows
 * @param halved whether g counts half, as on Y and MT
 * @param calls null if a file repeats it
 */
record Variant(Bytes site, boolean halved, @Nullable Calls calls) {}
