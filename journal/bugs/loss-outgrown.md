# Another history outgrew a loss

**Found by** a model that tested or reviewed the release.

**How it showed.** Saves vanished unnoticed after a start on old folders.

**Cause.** Witnesses knew a bare index.

**Fix.** From format 6, an index carries the mark of its term (`Reigns`).

**Test.** `IdsTest.norDoesOneThatHasSavedSinceAnotherWorkerReported`. On processes, an independent tester (a model) found the loss of a last `mv` reported, and no silent loss in a load with old folders and early deaths of leaders. No cost was timed.
