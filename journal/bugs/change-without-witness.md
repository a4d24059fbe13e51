# Changes were acknowledged with no witness

**Found by** a model that tested or reviewed the release.

**How it showed.** By reading.

**Cause.** Only saves waited, and they gave up.

**Fix.** From format 6, changes wait for a witness, which may answer by heartbeat or on a full disk. With no worker up, a change now has an unknown outcome.

**Test.** `MetaNodeTest.noChangeIsAcknowledgedWithoutAWitness`. The case has not been rerun on processes, and no cost was timed.
