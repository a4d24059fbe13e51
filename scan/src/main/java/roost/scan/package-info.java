/** The association scan. */
@NullMarked
package roost.scan;

import org.jspecify.annotations.NullMarked;
