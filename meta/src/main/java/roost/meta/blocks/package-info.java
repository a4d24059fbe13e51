/** The replicated record of workers, placement groups and the live bytes of blocks. */
@NullMarked
package roost.meta.blocks;

import org.jspecify.annotations.NullMarked;
