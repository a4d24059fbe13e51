/**
 * Turns a job's pinned input into tasks. Nothing here knows which workers are alive. The reasons
 * and the measurements are in journal/planning.md.
 */
@NullMarked
package roost.scheduler.plan;

import org.jspecify.annotations.NullMarked;
