/**
 * A job from its submission to its end. {@code Jobs} holds the running ones, and {@code Job} says
 * which phases are open. {@code WorkerNews} brings them what workers say, {@code Outcomes} judges
 * an attempt's end, and {@code Recorder} writes the results to the log.
 */
@NullMarked
package roost.scheduler.core.jobs;

import org.jspecify.annotations.NullMarked;
