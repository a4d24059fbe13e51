# A full start on folders that lacked only the last seconds freed those files' bytes

**Found by** the project's own review; it was a known issue.

**How it showed.** All five metadata nodes started on copies that lacked the last commit. No worker had heard of it, or had saved what it heard, so nothing was held, and the bytes were freed as an abandoned write's.

**Cause.** Every disk was in the same state as after a power cut just before that commit. No rule at the start can tell two equal states apart, so it must hold deletion in both or in neither.

**Fix.** The states now differ. Before the leader acknowledges saved files or a job's submission, it sends its index to three working workers and waits until one has synced it. A log that ends earlier then [shows its loss](lost-changes-free-bytes.md). Only workers that have reported to this leader are asked, since the index in a first report would look like a loss.

**Rejected.** Holding deletion after each full start that finds uncommitted bytes. Every power cut under load would then stop purges until an operator came.

**Left.** If all three calls fail, the commit is acknowledged anyway, since it stands in the log. And a loss shows only if a worker that knows of it reports before the bytes are freed.

**Test.** `LostChangesTest.theLossOfOnlyTheLastCommitShowsThoughAllWorkersDiedAtOnce`, `IdMemoryTest.aWitnessHasTheIndexOnDiskWhenItAnswers`.

**Cost.** Each commit and submission waits for one more call and one small synced file, on the fastest of three workers. Commits that wait together share the write.
In [three runs each](../cost-of-exactness.md), the median close of 4 KiB from 64 threads of one client took 20 to 26 ms at `8181c8de`, and 14 to 15 at `939f4c9`. From 64 clients it took 53 to 63 ms, against 35 to 38.
Other fixes lie between those commits, and the witness was not timed alone. Before it, in another sitting, `fb39d20` closed as many files as `939f4c9` from one client (3,482 to 3,777 a second, against 3,563 to 3,756),
and already a fifth fewer from 64 (1,212 to 1,234, against 1,511 to 1,695).
