/** The RPC methods of each kind of node. */
@NullMarked
package roost.wire.methods;

import org.jspecify.annotations.NullMarked;
