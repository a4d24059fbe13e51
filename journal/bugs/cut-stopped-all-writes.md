# Two partial cuts stopped all writes

**Found by** an independent model tester (`gate`: `largest-rack-cut-off-stops-writes` and `cut-off-worker-refused-though-needed`).

**How it showed.** Each `put` failed with "11 pipelines broke in a row", in `82908b40` too:

- Racks had 5, 2 and 2 workers, and the first lost its links to the others.
- The second rack's two workers had lost each other, so one was `cut off`. The other had no inodes left. The first rack reached both.

**Cause.** The mark `cut off` says only that the others are all connected without that worker, and it was taken to mean that the worker is of no use.
It went to the fewest workers, so to the four sound ones, which left one rack that could take no write. In the second case placement preferred the worker that had just failed the writer to the marked one, and [the commit](commit-on-stale-holders.md) would have been refused on it.

**Fix.** If the marks would leave one rack, and the other racks can take writes without it, that rack is marked instead.
A writer that has no other choice gets a marked worker that has lost only workers which it avoids. A commit is refused for a mark only if the block's keepers have lost each other.

**Tests.** `CutsTest.theLargestRackIsTheOneThatIsCutOff...` and `aWorkerThatHasLostOnlyTheOneThatFailedAWriter...`, and `GivingUpCopiesTest.aHolderThatHasLostOnlyAnOutsiderTakesCommits`.

**Cost.** Such bytes are acknowledged on three live machines in two racks, but `fsck` calls them under-replicated while the mark lasts. That also happens to an isolated holder until one of its lost links to the other two is reported.
While the largest rack is marked, jobs run on the smaller ones.
