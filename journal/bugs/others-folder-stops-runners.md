# A metadata node with its own account stopped all jobs on its machine

**Found by** an independent tester (a model), in the unreleased [hiding of the metadata](jobs-read-the-metadata.md).

**How it showed.** The worker's `node.conf` named a `meta.dir` that only another account could read. No runner started: "Permission denied".

**Cause.** `confine.sh` opened every path, also those that it only covers.

**Fix.** It covers them unopened. That costs nothing.

**Test.** `ConfinementTest.aNeighbourThatIsAnotherAccountsStopsNoRunner`, which needs root.
