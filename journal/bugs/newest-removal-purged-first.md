# The newest removal was purged first

**Found by** an independent tester (a model). [Our fix for removed snapshots](removed-snapshot-never-gives-way.md) had caused it.

**How it showed.** The trash held a tiny file, 150 MiB of junk, and last a folder with a thesis and a snapshot that showed the tiny file. A `put` needed 35 MiB, and the thesis was gone for good.

**Cause.** The tiny file's bytes counted at its own turn, and took along every removal whose snapshot showed it.

**Fix.** Bytes count at the turn of the newest removal that must go to free them. Files that have left the trash follow that rule too. They used to come last, which spared an old snapshot at the cost of newer removals.

**Tests.** `TrashKeeperTest.aRemovedSnapshotWaitsForItsOwnTurn`, and the two after it.

**Cost.** If a snapshot held over 200 older removals, their room takes two rounds to return.
