# An import reported too few replaced and removed files

**Found by** CI, where `BucketImportTest` once read "Replaced 0" for 2, and by an independent tester (a model), who saw 93 and 134 for 150. The files were right.

**Cause.** An import's tasks change the namespace themselves, and each attempt counted only its own changes. A backup, or the repeat after a death, found the work done and won with its smaller count.

**Fix.** The listing says which files have changed, and a copying task counts each of those that is current, whoever stored it. A vanished file counts once it is gone.

**Test.** `ImporterTest.aChangedFileCountsAsReplacedThoughAnotherAttemptStoredIt`.

**The same kind in tests.** I ran the tests of jobs on real clusters with a scheduler that backs up every attempt after 20 ms. See [changed-tests.md](../changed-tests.md#tests-and-backups).

**A listing that runs again** after a death no longer saw what was already stored as new or changed. A look-up now tells which files came after the job's own log entry. One that replaced another has a removal in the trash with the same index. Two imports at once may both count a file. `BucketImportTest.aListingCountsWhatWasStoredSinceItsJobBegan` shows it.
