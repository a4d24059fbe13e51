# After a recovery, one new write made `meta resume` free saved files

**Found by** an independent model tester (`operator3`: `resume-frees-moved-files`).

**How it showed.** A group was drained to three other workers, and a recovery lost that. New files went to the old holders. `resume` then missed the old files, and after `--anyway` the workers deleted their only copies.

**Cause.** A resume chose three holders for each group, and all others deleted their copies. Here no three had everything. For the same reason a silent holder lost its copy, if stale ones displaced it.

**Fix.** Every other worker that has live bytes of the group, and each of its workers that didn't answer, becomes a [standby](missing-block-stops-repair.md). The holders fetch from those, which leave only when all three are whole.

**Tests.** `RelocationTest.workersThatTheGroupMovedToStandByThoughItsHoldersHaveNewerBlocks` and `soDoSilentHoldersThatStaleCopiesDisplace`.

**Cost.** A group with files that stay missing keeps its further copies until those are purged.
