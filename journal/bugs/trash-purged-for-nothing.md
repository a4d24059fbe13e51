# The trash was purged for nothing

**Found by** independent testers (models). The first case was a known issue.

| How it showed | Cause | Test in `TrashKeeperTest` |
|---|---|---|
| A `put` on full disks purged a removed file that a snapshot showed, waited 65 s, and was refused. `df` counted such files as free | The keeper, repair's purges and `df` went by a removal's size | `onlyWhatNoSnapshotShowsCountsAsRoom` |
| A `put` of 100 bytes emptied the trash, just after an admin had purged three quarters of the data | The keeper knew only of room that it had freed itself | `roomThatIsOnItsWayIsAwaitedOnceInPlaceOfAPurge` |
| On low disks, a removal was purged within 10 s though nobody wrote | Any draining worker on record counted as a move that needs room, even one that held nothing | `aDrainedWorkerNeedsNoRoom` |

**Fix.** [The keeper counts what would return, and what is returning](../waiting-for-space.md). Repair and `df` use the same `TrashGain`. A draining or silent worker needs room only while it holds data.

**Cost.** An early purge for a write begins 8 s later. On a cluster with snapshots, a status looks at up to 20,000 entries of the trash, and `df` doesn't count the rest as free.
