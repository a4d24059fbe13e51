/**
 * The scheduler's decisions: events in, actions out. One thread owns all of it. It does no I/O,
 * reads no clock and iterates in stable orders, so a list of events replays exactly. The reasons
 * and the measurements are in journal/scheduler-balance.md and journal/scheduler-recovery.md.
 *
 * <p>Start at {@code SchedulerCore}, which takes each event, and then read {@code Job}. The other
 * classes fall into these parts, each with its main class first:
 *
 * <ul>
 *   <li>Who is alive: Roster, Worker, Crew, Reconciler.
 *   <li>A job's tasks: Stage, Task, Attempt, TaskTable, Parts, Outcomes, FailedStarts.
 *   <li>Where tasks run: Dispatcher, Backlog, HolderQueue, Spillover, Stragglers, Launcher. Whose
 *       turn it is, is decided in {@code roost.scheduler.slots}.
 *   <li>The shuffle: ShuffleTracker, Homes, MapSources, Overlaps, Briefings.
 *   <li>Boundaries and reuse: Ranges, Succession, KeptSurvey, KeptChoice.
 *   <li>Full disks: JobSpace. Who gives way is decided in {@code roost.scheduler.space}.
 *   <li>The log and the leader's memory: Recorder, Intake, Condensed, Footprint.
 *   <li>What users see: Reports, Chronicle, Tally, Forecast, Counters.
 * </ul>
 */
@NullMarked
package roost.scheduler.core;

import org.jspecify.annotations.NullMarked;
