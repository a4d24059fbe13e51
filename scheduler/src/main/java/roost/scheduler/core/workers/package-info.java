/**
 * The workers as the scheduler sees them: who is attached and alive ({@code Roster}), and which of
 * them one job may use ({@code Crew}). {@code Context} has the clock and takes the orders for them.
 * Nothing here knows of tasks.
 */
@NullMarked
package roost.scheduler.core.workers;

import org.jspecify.annotations.NullMarked;
