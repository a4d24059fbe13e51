/** Turns a job's pinned input into tasks. Nothing here knows which workers are alive. */
@NullMarked
package roost.scheduler.plan;

import org.jspecify.annotations.NullMarked;
