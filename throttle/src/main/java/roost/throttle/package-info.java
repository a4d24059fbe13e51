/** Queues and budgets for disks and rack uplinks. */
@NullMarked
package roost.throttle;

import org.jspecify.annotations.NullMarked;
