# After lost changes, a drain let go of the only copies

Found by an independent model tester (`operator3`), by reading.

**How it showed.** Only in a test: a worker that the log no longer knew as a holder was `drained` at once.

**Cause.** A drain goes by the log's groups, and only `meta resume` brings those up to date.

**Fix.** No live worker's drain is done while deletion waits for a resume.

**Test.** `DrainTest.noLiveWorkerIsLetGoBetweenLostChangesAndTheResume`. **Cost.** Such a drain waits.
