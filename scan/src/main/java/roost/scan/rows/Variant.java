package roost.scan.rows;

import roost.api.Bytes;
import roost.scan.sums.Calls;

/**
 * A variant that waits to be tested.
 *
 * @param site the first six cells of its rows
 * @param end where a symbolic allele ends, or {@link roost.scan.vcf.Variant#NO_END}
 * @param halved whether g counts half, as on Y and MT
 * @param repeated whether a file has it twice, so that it has no calls
 */
record Variant(Bytes site, long end, boolean halved, boolean repeated, Calls calls) {}
