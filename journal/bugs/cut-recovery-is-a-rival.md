# A recovery that was cut short blocked a later full start

**Found by** the project's own review; it was a known issue.

**How it showed.** A power cut ended a recovery at its first entry, and a second went on without its winner. A full start before that node had rejoined asked the operator to choose a history.

**Cause.** Either of two recoveries may be the later, so one gives way only to a leader with a quorum, and a full start has none yet.

**Fix.** If every member is present, and the other recovery has all that this log had before its empty start, there is nothing to choose. The node gives way once the new leader has its quorum. If it has more, the operator is still asked.

**Test.** `AdmissionTest.norIsARecoveryThatWasCutShort` and `unlessItHasEntriesThatTheOtherGaveUp`.

**Cost.** None.
