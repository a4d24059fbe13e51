# A large upload after many scans stopped all metadata nodes

**Found by** an independent tester (a model): `core/large-upload-after-many-scans`.

**How it showed.** After sixty scans of a folder with different settings, one commit of 300,000 files there ran every node out of memory, at every start.

**Cause.** The change feed wrote a row for each file and each series, 18 million in all, and the transaction held them in the heap.

**Fix.** In format 6 an entry's rows share a budget of 32 MiB. Past it, only the series that was used last goes on recording a path. Each other gets one row which says that the root has come, so its next job plans its whole input.
In format 5 the leader [rehearses](../rehearsals.md) the commit and refuses it. An entry that is already logged spills to disk. `WatchedPaths` finds a path's series without trying every input.

**Tests.** `EntryWorkTest.theSeriesThatALargeCommitCannotAffordPlanTheirWholeInput`, `RehearsalsTest` and `TransactionTest`. The script holds.
A cluster that `3ae707c4` had left stuck served two minutes after its start on the new build, on four busy cores, with the shipped heap and all 300,001 files.

**Cost.** After a very large commit, the older series plan their whole input once.
