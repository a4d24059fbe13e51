/**
 * Records in slices and runs: their formats, sorting and merging. No I/O of its own. The reasons
 * and the measurements are in journal/shuffle-at-homes.md.
 */
@NullMarked
package roost.shuffle.records;

import org.jspecify.annotations.NullMarked;
