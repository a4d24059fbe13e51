/** The choice of groups to move, and of where to. */
@NullMarked
package roost.meta.repair;

import org.jspecify.annotations.NullMarked;
