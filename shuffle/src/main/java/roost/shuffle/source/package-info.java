/** A worker's part as the source of its maps' output: memory, the log, and serving pulls. */
@NullMarked
package roost.shuffle.source;

import org.jspecify.annotations.NullMarked;
