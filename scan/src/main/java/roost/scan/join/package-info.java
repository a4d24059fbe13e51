/** Puts the records that files have at one position together into variants. */
@NullMarked
package roost.scan.join;

import org.jspecify.annotations.NullMarked;
