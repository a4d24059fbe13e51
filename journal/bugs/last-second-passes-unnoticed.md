# A full start on folders that lacked only the last seconds freed those files' bytes

**Found by** the project's own review; it was a known issue.

**How it showed.** All five metadata nodes started on copies that lacked the last commit. No worker had heard of it, or had saved what it heard, so nothing was held, and the bytes were freed as an abandoned write's.

**Cause.** Every disk was in the same state as after a power cut just before that commit. No rule at the start can tell two equal states apart, so it must hold deletion in both or in neither.

**Fix.** The states now differ. Before the leader acknowledges saved files or a job's submission, it sends its index to three working workers and waits until one has synced it. A log that ends earlier then [shows its loss](lost-changes-free-bytes.md). Only workers that have reported to this leader are asked, since the index in a first report would look like a loss.

**Rejected.** Holding deletion after each full start that finds uncommitted bytes. Every power cut under load would then stop purges until an operator came.

**Left.** If all three calls fail, the commit is acknowledged anyway, since it stands in the log. And a loss shows only if a worker that knows of it reports before the bytes are freed.

**Test.** `LostChangesTest.theLossOfOnlyTheLastCommitShowsThoughAllWorkersDiedAtOnce`, `IdMemoryTest.aWitnessHasTheIndexOnDiskWhenItAnswers`.

**Cost.** Each commit and submission waits for one more call and one small synced file, on the fastest of three workers. Commits that wait together share the write.
