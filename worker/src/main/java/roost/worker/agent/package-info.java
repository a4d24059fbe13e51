/** The worker's side of its session with the scheduler. */
@NullMarked
package roost.worker.agent;

import org.jspecify.annotations.NullMarked;
