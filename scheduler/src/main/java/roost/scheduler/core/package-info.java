/**
 * The scheduler's decisions: events in, actions out. One thread owns all of it. It does no I/O,
 * reads no clock and iterates in stable orders, so a list of events replays exactly. The reasons
 * and the measurements are in journal/scheduler-balance.md and journal/scheduler-recovery.md.
 *
 * <p>Start at {@code SchedulerCore}, which takes each event, and then read {@code jobs.Job}. Each
 * part uses only those after it:
 *
 * <ol>
 *   <li>{@code dispatch}: which task starts where.
 *   <li>{@code jobs}: a job from its submission to its end.
 *   <li>{@code shuffle}: where map output is, and who collects it.
 *   <li>{@code kept}: reuse of earlier jobs' map output.
 *   <li>{@code tasks}: tasks and their attempts.
 *   <li>{@code figures}: counters, usage and the timeline.
 *   <li>{@code workers}: who is alive.
 *   <li>{@code events}: what goes in and comes out.
 * </ol>
 */
@NullMarked
package roost.scheduler.core;

import org.jspecify.annotations.NullMarked;
