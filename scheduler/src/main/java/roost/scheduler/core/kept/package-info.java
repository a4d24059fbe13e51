/**
 * Reuse of the map output that earlier jobs kept. {@code KeptSurvey} asks the workers what they
 * have, {@code KeptChoice} picks from it, and {@code Ranges} makes the job's boundaries of that
 * choice or of a sample. {@code FollowUp} places a job that only reduces a few kept keys.
 */
@NullMarked
package roost.scheduler.core.kept;

import org.jspecify.annotations.NullMarked;
