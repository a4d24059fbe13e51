# A vote during an append lost an acknowledged change

**Found by** an independent model tester (`consensus`).

**How it showed.** `put` exited 0, and seconds later the file did not exist. No machine had failed. Messages between metadata nodes were late by under 4 s.

**Cause.** Ratis checks an append's term under the server's lock, and changes the log after releasing it. On a candidate, it waits in between for the election's
thread, up to 1.5 s. A rival got the node's vote in that gap, and the node then acknowledged the entry in the old term. The two nodes that had applied the entry
took the contradiction for the work of `meta recover`, and installed a snapshot over it. An earlier review had seen the unlocked change, and guarded only standing against it, not voting.

**Fix.** `Ratis.confirm` reads the term again once the entries are in the log. If it has risen, the answer is NOT_LEADER. Any later vote sees the entries.
The first fix read the term without the lock that a vote holds, and a review saw that a vote compares the logs before it raises the term. It is now read under that lock.
The tester proposed that votes and appends exclude each other. That would make each vote wait for a slow disk, and would not cover the node's own candidacy.

A contradiction now counts as a recovery's only if the leader's term is half a million ahead, as a recovery leaves it. Otherwise the node flushes its state,
says what happened and exits, again at each start (`Divergence`).

A deposed leader's sender also read the log in several steps, which a new leader's truncation could fall between. It now checks its term after the reads. That was read, and not staged.

**Tests.** `VoteDuringAppendTest` holds an append and a truncation at four steps, and a snapshot's installation, while a vote arrives. Before the fix it failed where it holds between check and change.
`OperatorTest.aMemberThatIsContradictedWithoutARecoveryStopsAndKeepsItsHistory`.

**Cost.** None.
