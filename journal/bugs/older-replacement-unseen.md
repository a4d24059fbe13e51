# `put --resume` and `import` passed over an older replacement

**Found by** an independent model tester (`older-replacement-unseen`).

**How it showed.** After a `put`, a file was replaced with a correction of the same size that had been made earlier. Both commands exited 0, and Roost kept the old bytes.

**Cause.** `put` stored when it had found the file, not the file's own time, and only a later time counted as a change. `mv` and `rsync -a` keep times.

**Fix.** `put` stores the source's time as `import` does, and any other time is a change. No two clocks are compared any more.
A file without a stored time, from a pipe or an earlier release's `put`, is compared by its bytes. An import deals those comparisons out to its workers.

**Rejected.** Reporting every file without a time would fail each night's import after an upgrade. Trusting the inode's change time misses a folder that is swapped whole.

**Tests.** `TreeTest.aResumeSeesAReplacementWithAnEarlierTime` and `aFileThatWasStoredWithoutItsTimeIsComparedByItsBytes`; `ImportTest.anOlderReplacementIsReportedWhetherOrNotATimeWasStored`.

**Cost.** Files without a time are read by every import that covers them. Storing the time after one comparison would end that, and needs a new kind of log entry, which would change a saved file that snapshots and running jobs may show. Comparing with the stored checksum would still read the source. `TreeTest.oneComparisonIsEnough` shows this known bug.
