/**
 * Follows a job's map output to its reduces. {@code ShuffleTracker} knows who has each map's output
 * ({@code MapSources}) and who collects each partition ({@code Homes}), and tells the workers
 * ({@code Briefings}). The bytes themselves are moved by the shuffle module.
 */
@NullMarked
package roost.scheduler.core.shuffle;

import org.jspecify.annotations.NullMarked;
