package roost.scan.rows;

import roost.api.Bytes;
import roost.scan.sums.Calls;

/**
 * A variant that waits to be tested.
 *
 * @param site the first six cells of its rows
 * @param halved whether g counts half, as on Y and MT
 * @param repeated whether a file has it twice, so that it has no calls
 */
record Variant(Bytes site, boolean halved, boolean repeated, Calls calls) {}
