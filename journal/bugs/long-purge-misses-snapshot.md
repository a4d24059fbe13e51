# A purge in several rounds left a file in a snapshot

**Found by** an independent tester (a model). `3ae707c4` has it too.

**How it showed.** A frozen file was moved, removed and left the trash. Its last folder was then moved and removed. With 1,100 more removals in the trash, a purge above that folder exited 0, and the snapshot still gave the file's bytes.

**Cause.** The search saw all of the trash before the attic. Its first round purged the removed folder, through which the second would have traced the file.

**Fix.** From format 6, `RemovalWalk` takes both in the order of their removal. A folder is always removed after what was removed from it. Until `upgrade finish`, the old order must stay, so the bug does too.

**Test.** `PurgeTest.aPurgeInRoundsTracesASnapshotsFileThroughARemovedFolder`.

**Cost.** None.
