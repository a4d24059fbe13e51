# An import reported too few replaced and removed files

**Found by** CI, where `BucketImportTest` once read "Replaced 0" for 2, and by an independent tester (a model), who saw 93 and 134 for 150. The files were right.

**Cause.** An import's tasks change the namespace themselves, and each attempt counted only its own changes. A backup, or the repeat after a death, found the work done and won with its smaller count.

**Fix.** The listing says which files have changed, and a copying task counts each of those that is current, whoever stored it. A vanished file counts once it is gone.

**Test.** `ImporterTest.aChangedFileCountsAsReplacedThoughAnotherAttemptStoredIt`.

**The same kind in tests.** I ran the tests of jobs on real clusters with a scheduler that backs up every attempt after 20 ms. See [changed-tests.md](../changed-tests.md#tests-and-backups).

**What stays.** If the listing itself runs again after a death, it no longer sees what is already stored as new or changed.
