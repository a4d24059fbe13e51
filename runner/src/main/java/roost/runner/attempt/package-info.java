/** What surrounds a running attempt: its input, output, log, progress and the blame for its end. */
@NullMarked
package roost.runner.attempt;

import org.jspecify.annotations.NullMarked;
