/**
 * The scheduler's decisions: events in, actions out. One thread owns all of it. It does no I/O,
 * reads no clock and iterates in stable orders, so a list of events replays exactly. The reasons
 * and the measurements are in journal/scheduler-balance.md and journal/scheduler-recovery.md.
 */
@NullMarked
package roost.scheduler.core;

import org.jspecify.annotations.NullMarked;
