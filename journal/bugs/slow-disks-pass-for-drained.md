# A late worker with slow disks passed for drained

**Found by** an independent model tester (`late-worker-passes-for-drained`).

**How it showed.** Three workers had missed a `meta resume --anyway`, and had a file's only copies. Their first listing took 8 s. `drain` exited 0, they were destroyed, and the file was lost.

**Cause.** An empty list of kept blocks meant both "none" and "not looked yet", and the leader told them apart by a timer of five seconds.
The list was also the worker's reading of an earlier manifest, so a paused worker's could be out of date. A disk that was not mounted was simply absent from it.

**Fix.** A worker reports a fact, and the leader judges it at the moment of the question. The fact is the list of groups with a folder on the worker's disks. It is absent until the disks have been listed,
and needs no manifest. A drain waits while any listed group has a block with too few copies. A worker that has not listed, or runs without one of its disks, counts as having every group.
`Departures` is now the one rule for drains and for forgetting a worker. It replaces four, of which one ran with its check turned off.

**Rejected.** A flag for "every group has had its first round": the list would still be as old as the worker's last manifests. Listing blocks rather than groups: up to 30,000 ids in each heartbeat during a hold.
A live worker deletes what is not scarce after the delete delay, so the coarser list only ends such a drain a minute later.

**Tests.** `RelocationTest.onlyAListingOfAllItsDisksEndsTheDrainOfALateWorker`, `FirstReportTest`.

**Cost.** About five bytes a group in each heartbeat. While a block is missing, the drain of a worker that this leader never heard doesn't end.
