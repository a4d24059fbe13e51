# The marks of past paths stalled the log, and held back files that were never purged

**Found by** an independent tester (a model). [Those marks](import-undoes-purge-after-move.md) had caused all three.

| How it showed | Cause | Fix | Test in `PurgeMarksTest` |
|---|---|---|---|
| A purge of 5,000 removals, from a deep folder that had moved seven times, stopped all changes for about 100 s on four busy cores | Each removal's marks were outside the entry's limit on work | `TrashSearch` counts them | `theMarksOfManyRemovalsWithLongPastsTakeSeveralEntries` |
| A new delivery was called purged | Marks of two sizes at one path held back every file | The later keeps its size, and the earlier goes by its time | `theNextDeliveryTakesThePathOfARemovedFileAndAMovedOne` |
| A purged folder of 21,000 files was loaded again with 20,000 | The reaper also marked paths below the one that the purge named | It uses the purge's own rule | `aLargeTreeMayBeLoadedAfreshThoughFilesWereMovedWithinIt` |

Each test was seen failing. The first form of the count also charged for paths that get no mark, so plain purges took more rounds.

**Cost.** Such a purge takes more log entries.

**Leads, from the tester's reading.** The limit of 20,000 counts look-ups, so about 1,000 files that were moved one by one may already be marked late. Marks on folders that outlive a purge count in no quota.
