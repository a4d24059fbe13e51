# A write was refused for space that had come back

**Found by** the fault `job-too-big`, which was then loosened by five seconds, on the argument that no report is quick enough.

**Cause.** A worker measures its space each second and reports each second, and a write gave up within one. No report has to be quick, though: a refusal can wait for it.

**Fix.** A heartbeat says how old its figure is. A writer that is refused for space asks the leader, which answers once every full worker has measured since the write began. The writer then tries once more. The fault has its first form again.

**Tests.** `job-too-big`; `WriteTest.aWriteAsksOnceMoreWhenTheLeadersFiguresAreFresh`, `TrashKeeperTest.aWorkerIsKnownToBeFullOnlyAsOfItsLastMeasure`.

**Cost.** On a full cluster, a write fails up to three seconds later.
