# Changes were acknowledged with no witness

**Found by** a model that tested or reviewed the release.

**How it showed.** By reading.

**Cause.** Only saves waited, and they gave up.

**Fix.** From format 6, changes wait for a witness, which may answer by heartbeat or on a full disk. With no worker up, a change now has an unknown outcome.

**Test.** `MetaNodeTest.noChangeIsAcknowledgedWithoutAWitness`. On processes, an independent tester (a model) found the loss of a last `mv` reported, and no silent loss in a load with old folders and early deaths of leaders. No cost was timed.
