/** What {@code bin/train} runs to make the start-up caches. */
@NullMarked
package roost.cli.training;

import org.jspecify.annotations.NullMarked;
