# After a restore, `fsck` passed a small file that had been freed

**Found by** the model that made [the search for holes](fsck-wrong-after-restore.md), which left it open.

**Cause.** Punching less than a page leaves zeros, and no hole to find.

**Fix.** After a punch, the worker notes the ranges in an extended attribute of the block's file (`PunchRecord`). The search checks the live bytes that the note names.
The note only says where to look. Earlier releases ignore it, and it goes with its file, so it needs no new format. A new process punches all garbage again, which notes what earlier releases freed.

**Rejected.** Walking each block's frame headers would take a seek or more for every stored file, before a worker's first report.

**Left.** There is no note on a file system without extended attributes. Nor is there one of what an earlier release freed, if the restore comes before the upgraded worker has run for one delete delay.

**Test.** `ReconcileTest.olderMetadataHearsOfAFreedFileThatLeftNoHole`.

**Cost.** One more call for each punch, and up to a page for each punched block. A block with over 200 gaps is read nearly whole while deletion is held.
