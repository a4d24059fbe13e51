/** Options and checks that commands of every kind share. */
@NullMarked
package roost.cli.options;

import org.jspecify.annotations.NullMarked;
