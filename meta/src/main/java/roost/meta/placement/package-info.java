/** The choice of machines for new blocks. */
@NullMarked
package roost.meta.placement;

import org.jspecify.annotations.NullMarked;
