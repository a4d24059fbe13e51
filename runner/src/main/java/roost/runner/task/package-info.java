/** What the tasks of each phase do: sample, map, reduce and finish. */
@NullMarked
package roost.runner.task;

import org.jspecify.annotations.NullMarked;
