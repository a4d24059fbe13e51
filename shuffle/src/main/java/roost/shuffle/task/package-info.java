/** The shuffle's two ends in a runner. */
@NullMarked
package roost.shuffle.task;

import org.jspecify.annotations.NullMarked;
