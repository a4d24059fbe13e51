# One hung disk stopped a scan

**Found by** an independent model tester (`nights`).

**How it showed.** One worker of six had a disk that hung. A later scan of 3 s had not ended after 120 s, and named no reason.

**Cause.** The scheduler never heard that a disk hung, so that worker got tasks and partitions. Backups needed a pace, and there is none on a night when every map adopts, or in a stage of one task.

**Fix.** The leader lists hung workers for the scheduler with those that are cut off, unless most hang. They get no new work, and a job that has stood still for 15 s does without them. Without a pace, an attempt gets a backup after 30 s of standing still, or 90 s beside maps that adopt.

**A wrong first version** dropped a listed worker when any attempt anywhere stood still, and so threw away a reduce there that was advancing.

**Tests.** `SickWorkersTest`, `KeptMapsTest.aMapGetsABackupOnANightWhenNoneHasReadItsInput`, and the metadata service's `CutsTest.jobsDoWithoutAHungWorkerUnlessMostAreHung`.

**Cost.** A finisher or a lone task that reads nothing for 30 s runs twice, on an idle worker. A job gives up a cut-off worker sooner.
