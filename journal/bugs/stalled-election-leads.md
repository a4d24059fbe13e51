# A stalled election could lead in a term that it had not won

**Found by** a model that read Ratis 3.3.0. It has never been seen on real processes.

**How it showed.** A test takes an election's steps for Ratis, late. The member then logged entries in a term in which nobody had voted for it. That term's real leader could log others at the same positions.

**Cause.** `LeaderElection` checks its term, and then acts, without the server's lock. A thread that stalls before it takes office does so in whatever term its node is a candidate by then.
A second reading found another way: a thread that stalls before it opens a term raises the term of a node that has become leader since.

**Fix.** Roost counts the votes too (`Votes`). Before Ratis logs a leader's first entry or any later one, the node checks that it has won the present term. If not, it exits with that reason, and its service starts it again.

**Rejected.** Stepping down would be kinder, but Ratis offers no way back from the middle of taking office. No hook lets Roost hold back the new candidacy.

**Test.** `StalledElectionTest`.

**Cost.** A lock for each entry, which was not timed, and a restart in that rare case.

**The test was unsteady.** It looked at the log after letting go of Ratis's lock, and once found a new entry. Ratis logs a leader's first entry even as that steps down. With pauses around that step, the test failed again. A real node halts while it holds the lock, unless it is stopping already, so the test now looks there. It then passes with the same pauses.
