/** What the leader has heard from workers. None of it is replicated. */
@NullMarked
package roost.meta.liveness;

import org.jspecify.annotations.NullMarked;
