/**
 * The one pool from which a worker's sources, homes and merges lease their memory. See
 * journal/shuffle-pool.md.
 */
@NullMarked
package roost.shuffle.memory;

import org.jspecify.annotations.NullMarked;
