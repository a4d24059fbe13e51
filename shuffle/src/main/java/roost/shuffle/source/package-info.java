/**
 * A worker's part as the source of its maps' output: memory, the log, and serving pulls. The
 * reasons and the measurements are in journal/shuffle-at-homes.md.
 */
@NullMarked
package roost.shuffle.source;

import org.jspecify.annotations.NullMarked;
