# An import exited 5 after it had saved files

Found by an independent tester (a model).

**How it showed.** An import met a quota halfway, and exited 5, which promises that nothing changed.

**Cause.** The command passed the job's error code on, and nothing knew that its tasks had saved files.

**Fix.** From format 6, a task's first save marks its job. If that job fails, its error says that files stay, and is no refusal. The job's counters would not do, as they lack what a failed attempt saved.

**Test.** `AccessTest.anImportThatMeetsAQuotaHalfwaySaysWhatStays`.

**Left.** An import that saves no file exits 5, though it may have made empty folders.
