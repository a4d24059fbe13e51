/** Holds map output and moves it between workers. */
@NullMarked
package roost.shuffle;

import org.jspecify.annotations.NullMarked;
