# Two histories shared a term, and a node answered from the lost one

**Found by** an independent model tester (`meta2`: `same-term-two-histories`).

**How it showed.** All five nodes started on old folders, and files were saved. A node that then came back on its newer folder counted as ready, and told
clients that those files didn't exist.

**Cause.** Only a recovery skipped terms. A full start took the next one, which the lost history had used too, so positions matched though the entries differed.

**Fix.** Every start without a quorum of voters skips up to 10,000 terms at random. The returning node is then contradicted, and stops with its data.
The histories still share a term by chance, once in 10,000 for each term that the lost one used. A mark of the history in each entry would be exact, and was not built.

**Test.** `OperatorTest.aMemberThatIsContradictedWithoutARecoveryStopsAndKeepsItsHistory`. **Cost.** One more synced vote at a full start, and larger terms.
