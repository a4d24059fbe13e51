# A restored backup let a withdrawn analyst back in

**Found by** a model that checked the release.

**How it showed.** An analyst who was withdrawn after the backup could use the cluster again, unless the admin remembered her.

**Cause.** Only the metadata knew of a withdrawal.

**Fix.** Workers keep the latest list in `spent-ids`, and report it. A leader whose own list is older withdraws those analysts again. It never readmits one that way.

**Test.** `MetaNodeTest.aWithdrawalThatOnlyAWorkerRemembersIsMadeAgainUnlessItWasUndone`, `AccessTest.rightsAndTheTrailOutlastAFailoverAndARestore`.

**Cost and limits.** This holds from format 6. Each heartbeat carries the names. It misses a withdrawal of the last seconds before the workers stopped, and all of them if any right is revoked before the workers have reported. So the admin should still check. [Revocations](restore-undoes-revocations.md) came later.

**A gap in the fix.** An independent tester (a model) had a worker with an older list report first. Repeating that list gave the leader's the log's new index, so every later list looked old, and its analyst read again. A repeated withdrawal now raises the index only by one. The gap stays if the backup is of format 5. `MetaNodeTest.anOlderListThatComesFirstHidesNoLaterWithdrawal` shows it.
