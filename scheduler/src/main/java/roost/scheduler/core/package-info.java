/**
 * The scheduler's decisions: events in, actions out. One thread owns all of it. It does no I/O,
 * reads no clock and iterates in stable orders, so a list of events replays exactly.
 */
@NullMarked
package roost.scheduler.core;

import org.jspecify.annotations.NullMarked;
