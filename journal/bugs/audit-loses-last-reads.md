# A metadata node's stop lost its last reads from the audit trail

**Found by** the project's own review.

**How it showed.** Reads of the last second before a stop or a kill had no entry.

**Cause.** They waited for the log only in memory.

**Fix.** Before it answers, the node appends the entry to a file in `unlogged-reads`, without a sync. Its next process logs what is left there. Waiting for the log instead was not built: ten commits a second [cost reads 22%](../rights.md#what-it-costs), and every read would wait for a new leader to hear its workers.

**Test.** `ReadRecorderTest.theNextProcessLogsWhatOneHasLeft`.

**Cost and limits.** One `write` for each read, which was not timed. A node that dies just after logging a batch logs it twice. One that loses its power or its folder, or whose disk is full, can still lose that second: `noReadIsAnsweredUnlessTheLogHasIt` stays a known bug.
