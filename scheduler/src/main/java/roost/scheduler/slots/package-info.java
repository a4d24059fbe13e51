/**
 * How jobs share the workers' slots: whose turn it is ({@code FairShares}), what room a worker has
 * ({@code Slots}), and who gives way ({@code Preemption}). It knows a job only by its {@code
 * Entitlement}, and nothing of tasks or their data. See journal/priorities.md.
 */
@NullMarked
package roost.scheduler.slots;

import org.jspecify.annotations.NullMarked;
