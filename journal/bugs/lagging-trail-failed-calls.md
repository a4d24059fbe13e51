# An audit trail that was behind failed reads, and denied changes that had been made

**Found by** an independent tester (a model), by reading. The second half showed while it was fixed.

**Cause.** With 20,000 reads waiting to be logged, a node answered `UNAVAILABLE`, which clients don't repeat. A task's change is recorded after it is applied, so that task heard that nothing had changed.

**Fix.** A read is held back, and its client asks again. A change that was applied is answered as of unknown outcome, so its client repeats it and gets the stored reply.

**Test.** `ReadRecorderTest.aTrailThatIsBehindMakesReadersWaitAndDeniesNoChange`. It was not shown on a real cluster.

**Cost.** None.
