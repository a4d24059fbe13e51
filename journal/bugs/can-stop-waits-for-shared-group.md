# `can-stop` refused every worker while a group was shared out

**Found by** the developers, when repair [learned to share a group](../repair-without-room.md) among nearly full workers.

**Cause.** A worker with a part counted as catching up, and the lost holder as silent, until one worker had room for the whole group.

**Fix.** A group at rest whose blocks all have three copies, on steady workers that are not cut off, counts against nobody. One of its workers may stop at a time, standbys included.

**Test.** `SpreadingTest.aWorkerMayStopOnceEveryBlockHasThreeCopies`. It was not run on real processes.

**Cost.** None.
