/**
 * Who may vote, and how a group without a quorum of voters goes on. The reasons and the
 * measurements are in journal/untrusted-folders.md.
 */
@NullMarked
package roost.consensus.admission;

import org.jspecify.annotations.NullMarked;
