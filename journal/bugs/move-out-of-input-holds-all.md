# A move out of a running job's input held back every purge

**Found by** a model that checked the release.

**How it showed.** No purged file anywhere was freed until that job ended.

**Cause.** `EntryMoves` made the job pin everything.

**Fix.** It pins the new path too. Past 4,096 characters, the longest paths give way to their folders.

**Test.** `PrivacyTest.aMoveOutOfAJobsInputHoldsBackOnlyWhatWasMoved`.

**Cost and limits.** This holds from format 6.
