/** Messages, authenticated RPC and the checksummed frame format. */
@NullMarked
package roost.wire;

import org.jspecify.annotations.NullMarked;
