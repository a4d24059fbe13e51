/** Copies of the replicated state, outside the cluster. */
@NullMarked
package roost.consensus.backup;

import org.jspecify.annotations.NullMarked;
