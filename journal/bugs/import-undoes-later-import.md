# A slow import undid a later one

**Found by** two independent testers (models). While one import waited for a large file, the source corrected one small file and withdrew another, and a second import followed that. The first then put its older bytes over the correction, and brought the withdrawn file back. Both exited 0.

**Cause.** A commit replaced whatever this source had stored, and took any free name, however long ago the file had been read.

**Fix.** A commit names the log index of the look-up that came before the reading. It is held back if its path has changed since, or if another import has begun there. The task then looks at the path and the source again. A removal by `--delete` repeats its second look in the same way. See [the design](../overlapping-imports.md).

**Tests.** `BucketImportTest.aSlowImportUndoesNothingOfALaterOne`, `OvertakingTest.anImport…` and `ImporterTest.beforeFormat8TheSourceIsLookedAtAgainBeforeACommit`.

**Cost.** A `stat` or a HEAD for each file of a commit that was held back, and for every file until `upgrade finish`. One look-up for each removal.
