# Another history outgrew a loss

**Found by** a model that tested or reviewed the release.

**How it showed.** Saves vanished unnoticed after a start on old folders.

**Cause.** Witnesses knew a bare index.

**Fix.** From format 6, an index carries the mark of its term (`Reigns`).

**Test.** `IdsTest.norDoesOneThatHasSavedSinceAnotherWorkerReported`. The case has not been rerun on processes, and no cost was timed.
