/** Ratis, joined to Roost's RPC and state. */
@NullMarked
package roost.consensus.raft;

import org.jspecify.annotations.NullMarked;
