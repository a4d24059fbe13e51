# Writes were refused while only the trash filled the disks

**Found by** an independent tester (a model).

**How it showed.** A folder and its snapshot were both removed. A `put` that needed their room exited 5, and nothing was purged.

**Cause.** Each removal was judged alone. The snapshot has no bytes, and the folder's were held by it.

**Fix.** What only removed snapshots show counts as room, and those snapshots are purged with it. That covers files that have left the trash already.

**Test.** `TrashKeeperTest.aRemovedSnapshotGivesWayIfNoOtherKeepsItsFiles`.

**Cost and limits.** While space is short and the trash has a snapshot, the leader also walks what only snapshots hold. `df`, and the choice of removals for a stuck repair, still count such bytes as held.
