/** A stable external sort of records by partition and key, used on both sides of the shuffle. */
@NullMarked
package roost.runner.sort;

import org.jspecify.annotations.NullMarked;
