/** Who may vote, and how a group without a quorum of voters goes on. */
@NullMarked
package roost.consensus.admission;

import org.jspecify.annotations.NullMarked;
