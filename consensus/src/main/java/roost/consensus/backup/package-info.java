/**
 * Copies of the replicated state, outside the cluster. The reasons and the measurements are in
 * journal/backup-and-restore.md.
 */
@NullMarked
package roost.consensus.backup;

import org.jspecify.annotations.NullMarked;
