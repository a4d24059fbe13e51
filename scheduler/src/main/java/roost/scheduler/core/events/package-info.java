/** What the core is told ({@code Event}), and what it asks its shell to do ({@code Action}). */
@NullMarked
package roost.scheduler.core.events;

import org.jspecify.annotations.NullMarked;
