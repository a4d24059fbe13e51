/**
 * Ratis, joined to Roost's RPC and state. The reasons and the measurements are in
 * journal/ratis-integration.md.
 */
@NullMarked
package roost.consensus.raft;

import org.jspecify.annotations.NullMarked;
