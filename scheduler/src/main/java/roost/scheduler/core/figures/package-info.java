/**
 * What a job has counted and used, and its timeline. {@code Tally} adds up its attempts, {@code
 * Counters} its results, and {@code Chronicle} logs both for users and for the next scheduler.
 * {@code Condensed} shrinks logged results to what that one needs.
 */
@NullMarked
package roost.scheduler.core.figures;

import org.jspecify.annotations.NullMarked;
