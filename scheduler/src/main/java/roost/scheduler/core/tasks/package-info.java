/**
 * A job's tasks and their attempts. A {@code TaskTable} has one {@code TaskSet} for each phase,
 * which moves each {@code Task} from its {@code Backlog} through an {@code Attempt} to a result. It
 * is told when a task can start and where its data is, and knows nothing of the shuffle.
 */
@NullMarked
package roost.scheduler.core.tasks;

import org.jspecify.annotations.NullMarked;
