/** The metadata node: names, blocks, placement, repair and job records. */
@NullMarked
package roost.meta;

import org.jspecify.annotations.NullMarked;
