/** Job planning and locality-aware scheduling. */
@NullMarked
package roost.scheduler;

import org.jspecify.annotations.NullMarked;
