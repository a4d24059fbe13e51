# Workers without inodes witnessed nothing

**Found by** an independent tester (a model), with `no-inodes-no-witness`.

**How it showed.** All workers' disks were out of inodes. After a failover and one refused `put`, every move, removal and submission exited 6. Nothing was lost.

**Cause.** A witness first saves its spent ids, which takes a new file. If that failed, it did not write the index, though that is written in place. Only a disk without free bytes was excused.

**Fix.** If no disk takes the ids, the index is written all the same. Writes of blocks still wait for the ids.

**Tests.** `IdMemoryTest.aDiskThatTakesNoNewFileHoldsUpNoWrite` had demanded the refusal, and now demands the index on disk. `aWitnessThatCannotWriteTheIndexSaysSo` keeps the check of a real failure. The tester's script holds. No cost was timed.
