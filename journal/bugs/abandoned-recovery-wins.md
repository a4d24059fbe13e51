# An abandoned recovery wiped out a later one

**Found by** an independent model tester (`operator1`).

**How it showed.** A `meta recover` from a lagging folder was given up, and a second made from newer folders. Files were saved. At the next start of all five, the first history won, and the files were gone.
If the first had been given up within seconds, no node served.

**Cause.** Each recovery skipped a random number of terms. Two that shared no folder started from the same term, so the earlier had the higher one half of the time.

**Fix.** A recovery's term is at least the time, in microseconds. Nothing else can order two recoveries that share no folder.

**What is left.** If the first recovery's leader has a clock that is ahead of the second's by more than the time between them, the first still wins. Logging each recovery, and stopping a node whose own the leader lacks, would make that loud. It was not built.

**Test.** `OperatorTest.ofRecoveriesThatShareNoFolderTheLastGoesOn`. Without the fix it passes by chance one time in six.

**Cost.** Terms have 16 digits after a recovery.
