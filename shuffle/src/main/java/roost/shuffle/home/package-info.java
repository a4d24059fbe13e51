/** A worker's part as the home of partitions: pulling, writing runs and merging them. */
@NullMarked
package roost.shuffle.home;

import org.jspecify.annotations.NullMarked;
