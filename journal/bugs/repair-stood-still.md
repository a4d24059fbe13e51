# Repair stood still on busy workers

**Found by** the faults `empty-worker` and `power-cut-after-repair`, on saturated cores: the cluster was not whole after 120 s. [Faults under load](../faults-under-load.md) has the runs.

**Causes.**

- Every group of an emptied worker has two threads that wait for one of the disk's four slots. Each gave up once a second, and woke all the others, which then each compared itself with all. One dump had 22 of 32 queueing for that monitor, behind which stood whoever returned a slot.
- One block's repair waits for the disk or a socket some forty times, counting both ends. Each time its virtual thread queued behind all of the worker's connections, and several times it held the disk's only turn meanwhile.
- A small block's repair mostly waits for its source to get to the request, and only four ran at once.

**Fix.** A slot is handed to one waiter. A block that has its slot is repaired on platform threads, at both ends. Four blocks of up to 1 MiB share a slot. A round asks the disks where its blocks lie in one step, and not in one for each.

**Tests.** `RepairSlotsTest.aWaiterThatGivesUpCostsTheOthersNothing`, `smallBlocksShareASlotAndOvertakeNoLargeOne`, `OwnThreadTest`, and the two faults.

**Cost.** Three threads are started for each block. Small blocks take up to four times the connections.
