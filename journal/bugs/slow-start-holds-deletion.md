# A slow start passed for lost changes, and purged bytes stayed

**Found by** an independent model tester (`core7`).

**How it showed.** In a cluster that had once been resumed, a replaced worker started a repair delay before the others. `status` asked for `meta resume` even after all were back, and `rm --purge` left every copy.

**Cause.** A worker outside a group that has a block which nobody inside serves [may have missed the resume](late-worker-frees-moved-group.md), so the leader logged a loss. An old copy looks the same while the holders are away, and only a resume ended that hold.

**Fix.** This hold has its own mark, which the leader clears once no block is missing. Every group's revision then rises, so that workers look for garbage at once.
A loss that a worker shows keeps its own mark. So does a `resume` that has begun, since its first step finds the blocks and its second would be refused.

**Rejected.** Counting only holders that report: they may have been destroyed, and then no `resume` could bring the block back. A hold in the leader's memory: after a failover the worker with the only copy could be let go.

**Test.** `BackupTest.aHoldForAnOldCopyEndsWhenTheHoldersComeAfterAll`, and `IdsTest` for the marks.

**Cost.** One new field in the log and one in the state. While any block stays missing, the hold stays too.
