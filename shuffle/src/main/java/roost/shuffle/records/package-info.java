/** Records in slices and runs: their formats, sorting and merging. No I/O of its own. */
@NullMarked
package roost.shuffle.records;

import org.jspecify.annotations.NullMarked;
