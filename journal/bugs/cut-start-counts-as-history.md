# A start that a power cut ended counted as a rival history

**Found by** an independent model tester (`meta4`: `cut-start-asks-for-choice` and `cut-recovery-exits-node`).

**How it showed.** The power failed just after a ballot, and the operator recovered without its winner. If the ballot was a full start's, the next full start asked for a choice of history.
If it was a recovery's, the winner exited whenever it returned. Nothing was lost.

**Cause.** The winner logs Raft's opening entry under its new [mark](same-term-two-histories.md) before any follower has it. One entry was enough to make a rival.

**Fix.** An opening entry is nobody's change. Starts that have nothing else now give way to a recovery, as the log would without them. A cut recovery does so only under a leader that shows a quorum, since it may be the later one.

**Left open.** A full start has no such leader, and the cut recovery may have the highest term, so it still asks, unless the other history [has all of its log](cut-recovery-is-a-rival.md). A second entry may be a user's, so it still makes a rival.

**Tests.** `HistoryTest` and `AdmissionTest.aFullStartThatWasCutShortIsNoRivalOfARecovery`.

**Cost.** None.
