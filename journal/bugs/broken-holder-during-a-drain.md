# One worker whose runners didn't start failed a job during a drain

Found by an independent model tester (`core3`: `broken-worker-fails-job`).

**How it showed.** Two holders of the input were draining, and the third started no runner. The job failed beside five sound workers.

**Cause.** A map that had failed on all its usable holders went back to them, however few they were, and `FailedStarts` took them for all its choices.

**Fix.** It goes to any worker if a runner failed to start, or if it has fewer than three holders to try. So its four tries aren't spent on one machine either. `FailedStarts` counts all workers in service.

**Test.** `BrokenHoldersTest`.

**Cost.** Such a map reads remotely.
