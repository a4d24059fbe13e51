# A drained worker kept a job retrying on a broken installation

**Found by** an independent model tester (`runners7`), as a lead.

**How it showed.** No worker could start a runner. After a drained worker had been switched off, jobs retried until the next leader, where they should fail with what the runner printed.

**Cause.** `FailedStarts` waited for any lost worker, also for one that would take no task.

**Fix.** Draining workers don't count.

**Test.** `BrokenHoldersTest.aDrainedWorkerThatIsSwitchedOffIsNoHopeForABrokenInstallation`. **Cost.** None.
