/**
 * A worker's part as the home of partitions: pulling, writing runs and merging them. The reasons
 * and the measurements are in journal/shuffle-at-homes.md.
 */
@NullMarked
package roost.shuffle.home;

import org.jspecify.annotations.NullMarked;
