# Two histories shared a term, and a node answered from the lost one

**Found by** an independent model tester (`meta2`: `same-term-two-histories`).

**How it showed.** All five nodes started on old folders, and files were saved. A node that then came back on its newer folder counted as ready, and told
clients that those files didn't exist.

**Cause.** Members compared only terms and indexes. A full start took the next term, which the lost history had used too, so positions matched though the entries differed.
And a member counted as caught up once its applied position had passed its admission's, which a lost history with a higher term always has.

**A fix that failed.** Each full start skipped up to 10,000 terms at random. That made a shared term only unlikely, and gave the lost history the higher term half of the time.
Its node then became a voter with the best log, and the service stopped.

**Fix.** The winner of each ballot draws a [mark](../untrusted-folders.md#the-design). A member compares marks before Raft hears a leader, and is admitted only with the leader's.
One of another history stops with its data, once the leader has shown a quorum. A full start among two histories waits for an operator. The skip is gone.

**Tests.** `OperatorTest.aMemberOfAnotherHistoryStopsAndKeepsItWhileTheOthersGoOn` and `aFullStartPicksNeitherOfTwoHistories`, and `HistoryTest`.

**Cost.** One small synced file on each node at a full start. To go back to a newer folder, the other four must be emptied. Histories that parted before the upgrade have no marks, and are told apart by terms alone.
