# An abandoned recovery wiped out a later one

**Found by** an independent model tester (`operator1`).

**How it showed.** A `meta recover` from a lagging folder was given up, and a second made from newer folders. Files were saved. At the next start of all five, the first history won, and the files were gone.
If the first had been given up within seconds, no node served.

**Cause.** Each recovery skipped a random number of terms. Two that shared no folder started from the same term, so the earlier had the higher one half of the time.

**A fix that failed.** A recovery's term was at least the time, in microseconds. The first still won if its node's clock was ahead.

**Fix.** Nothing can order two recoveries that share no folder, so Roost doesn't try. Each has a [mark](same-term-two-histories.md). Where both turn up, a full start waits for an operator's choice,
and a node that meets the other's leader stops with its data.

**Tests.** `OperatorTest.aFullStartPicksNeitherOfTwoRecoveriesThatShareNoFolder`, and `HistoryTest`.

**Cost.** The folders of a recovery that was given up must be emptied by hand.
