/**
 * What the leader has heard from workers. None of it is replicated. The reasons and the
 * measurements are in journal/slow-is-not-dead.md.
 */
@NullMarked
package roost.meta.liveness;

import org.jspecify.annotations.NullMarked;
