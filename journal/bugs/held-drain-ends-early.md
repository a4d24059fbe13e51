# A drain let the only holders go before the resume, in two more ways

**Found by** an independent model tester (`operator6`: `held-drain-ends-when-forgotten`, `restored-status-says-drained`).

**How it showed.** After a recovery, a [held drain](drain-before-resume.md) ended once its workers had been down for the repair delay. After a restore, `status` said at once that they may be switched off.

**Cause.** The leader forgot silent workers that were in no group, and `drain` takes a forgotten one for done. The status of a frozen cluster skipped the hold.

**Fix.** No worker is forgotten while a resume is due, and a frozen cluster holds drains too.

**Test.** `DrainTest.noWorkerIsForgottenBetweenLostChangesAndTheResume`, `BackupTest.workersThatMissTheResumeKeepTheOnlyCopiesOfAGroupThatMovedToThem`.

**Cost.** A resume needs `--anyway` for a dead worker that would have been forgotten.
