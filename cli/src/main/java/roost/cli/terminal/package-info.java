/** What commands print, and how they end. */
@NullMarked
package roost.cli.terminal;

import org.jspecify.annotations.NullMarked;
