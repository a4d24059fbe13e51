# A job failed for room that a finished job still held

**Found by** an independent tester (a model), by reading. It was shown in a unit test, but not on a real cluster.

**Cause.** A job that [waits for repair at its end](acknowledged-on-dead-holders.md) keeps its shuffle. The arbiter left out all ending jobs, so a stuck job seemed to have the disks to itself, and failed.

**Fix.** In place of that failure, the stuck job gives its space back, and begins again when the finished one has ended. Waiting in place would not do: the repair may lack that very room, and the finished job would then fail.

**Test.** `SpaceTest.aJobGivesWayToOneThatWaitsAtItsEndIfThatHoldsRoom`.

**Cost.** A hopeless job beside such a one fills the disks a second time before it fails.
