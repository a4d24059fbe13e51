/**
 * The choice of machines for new blocks. The reasons and the measurements are in
 * journal/placement-and-repair.md.
 */
@NullMarked
package roost.meta.placement;

import org.jspecify.annotations.NullMarked;
