# A shuffle still piled on a worker that came late

**Found by** an independent model tester (`jobs11`), in [an earlier fix](restart-fails-large-shuffle.md). [The ledger](../space-ledger.md) has since replaced `Overflow`, and ended what is called open here.

**How it showed.** A shuffle needed 330 MB on each of four 400 MB workers. It failed for space, with disks half empty, if one was away when the job was submitted, during a change of leader, or while most maps ran.

**Causes.** Only a worker that had lost partitions under the same leader caused a new deal. And the deal took all that a full home held for room, although over half of it was logs, which stay.

**A first attempt** mended those two, and the tester's script still failed. One home had taken all partitions before the worker returned, and so got none in the only deal. The disks' reserves also counted as room.
The second attempt failed as the worker returned, probably because one more refusal of a map was added to those from before.

A third allowed three deals of all partitions after a join. Uneven partitions still failed, and so did jobs that no worker joined, since a full home otherwise handed on all that it had.

**Fix.** `Overflow` replaces the deals. A full home shares its unfinished partitions with workers that have room, by their free space and what they have yet to pull. A home frees a run only once all its partitions are elsewhere, so those that it keeps leave for a moment too.
A refused map was also taken to have outgrown its whole worker, and so stayed away from an equal one with room. The job's shuffle there no longer counts as room that it had.

In `JoiningWorkerTest`'s model, with 30 random sets of sizes each, this many jobs fitted before and after:

| Share of the disks | A fifth of the partitions eight times as large | The same, and the fourth worker came late |
|---|---|---|
| 75% | 15, 30 | 26, 30 |
| 87% | 2, 28 | 15, 29 |
| 93% | 0, 18 | 2, 18 |

**Open.** All partitions are taken for equal. Homes would have to report their sizes, and even those are not final while maps run.

**Tests.** `JoiningWorkerTest`, whose `unevenPartitionsLeaveAlmostNoRoom` is a known bug; `RoomierWorkerTest.aMapLeavesHoldersThatTheJobsShuffleHasFilledForAnEqualWorkerWithRoom`.

**Cost.** A full home may pull its partitions four more times, so a job that just can't fit fails later: in the model after up to 150 s, where it took 40.
