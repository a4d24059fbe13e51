/** The roost command. */
@NullMarked
package roost.cli;

import org.jspecify.annotations.NullMarked;
