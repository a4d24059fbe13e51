/** The leader's decisions, as a core that is handed time and randomness. */
@NullMarked
package roost.meta.leader;

import org.jspecify.annotations.NullMarked;
