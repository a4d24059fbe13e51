# A job that named many paths held back every purge

**Found by** a model, reading the code.

**How it showed.** While a job ran whose paths had over 4,096 characters, no purged file anywhere was freed.

**Cause.** Such a job pinned everything.

**Fix.** Its longest paths give way to their folders, as [after a move](move-out-of-input-holds-all.md). The audit trail now judges a side file by the job's own paths, and not by these wider ones.

**Test.** `PrivacyTest.aJobThatNamesManyPathsHoldsBackNothingElse`.

**Cost and limits.** This holds from format 6. The look-up of a side file reads the job's record.
