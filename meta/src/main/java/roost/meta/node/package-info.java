/** The threads and RPC handlers around the cores. */
@NullMarked
package roost.meta.node;

import org.jspecify.annotations.NullMarked;
