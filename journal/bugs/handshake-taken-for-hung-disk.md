# A slow handshake passed for a hung disk

**Found by** a developer (a model), in the logs of `empty-worker` on saturated cores. Workers ended writes with "its disk hung for 20 s", while their disks' threads were idle.

**Cause.** A member of a pipeline connects to the next before it opens its own copy, and the watch on its disk ran meanwhile. So it blamed itself, and writers avoided the wrong worker.

**Fix.** The watch begins once it has connected. The connection's own limits name the next member.

**Test.** `PipelineTest.aLongWaitForTheNextMembersHandshakeIsNotTakenForAHungDisk`.

**Cost.** Such a write waits up to 30 s, and not 20.
