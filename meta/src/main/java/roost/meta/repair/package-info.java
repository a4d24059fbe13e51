/** Which groups move, and where to: for repair, for a drain, or for balance. */
@NullMarked
package roost.meta.repair;

import org.jspecify.annotations.NullMarked;
