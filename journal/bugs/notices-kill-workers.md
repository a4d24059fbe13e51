# A kept job's notices ended the workers, again after each restart

Found by an independent model tester (`nights`), and the answer that outgrew its message by the project's own review.

**How it showed.** 6,000 files each posted a header of 40 KB. Workers exited with `OutOfMemoryError`, also with no job running.

**Cause.** Each cell's notices, keys and counts were in the worker's heap, in its `state` file, and in the one message that answers a map's search.

**Fix.** They are now records in the log, in a partition without a home. So they share the batches' memory, checksums, mirrors and purges, and a map streams them. The heap keeps only each cell's address, within a budget. An answer leaves out what would pass 32 MiB, which is mapped again.

**Not chosen.** Storing equal notices once, which distinct ones would defeat.

**Tests.** `KeptMapTaskTest.aNoticeIsKeptOnlyWithItsCellWhereAPurgeFindsIt` and `FullDiskTest.theyGiveWayWhenTheirListsOutgrowTheirMemory`.

**Cost.** A notice is on the disk once for each cell that posts it. A map reads from the disk of each source that it adopts from.
