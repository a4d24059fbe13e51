# After a restart, a shuffle that needed every worker failed for space

**Found by** an independent model tester (`operator9`).

**How it showed.** A shuffle fitted on four workers, and not on three. One restarted. The job waited, and then failed with three disks half empty.

**Cause.** A full home hands on all its partitions, and only to workers that the job has not found full. So all three gave theirs to the one that was back.

**A first idea** was to leave all partitions without a home for a moment. But a home frees a run only once all its partitions have other homes. Dealing them evenly still failed the job: the three also hold the logs of all maps that ran meanwhile.

**Fix.** If a job fills a home while a lost one is back, it deals all awaited partitions out by the room that workers have for them, each to a worker other than its old home, and its time starts again. That happened once for each loss, which was [not enough](shuffle-piled-on-late-worker.md).

**Left.** The senders' logs stay where the maps ran, so a shuffle that only just fits on all workers can still fail.

**Test.** `FullHomeTest.aShuffleThatFitsOnlyOnAllWorkersIsSpreadAgainAfterARestart`.

**Cost.** The homes pull all that the job has shuffled once more, and neighbouring partitions no longer share a rack.
