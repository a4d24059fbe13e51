# A restart of the only roomy worker failed a job for space

**Found by** an independent model tester (`jobs6/restart-fails-job-for-space`).

**How it showed.** A map had outgrown its holders and moved. Its new worker was stopped for 25 s, with `can-stop`'s consent. The map went back, was refused once, and the job failed.

**Cause.** Only the workers in service counted, and nothing excused a job while one was away.

**Fix.** No job fails for space while a worker is away within its repair delay, which is the trash's rule too. The leader notices an absence later than the scheduler, so a worker that only the leader still counts is awaited as well.

**Test.** `AbsentRoomTest.aJobOutlastsTheRestartOfTheOnlyWorkerWithRoomButNotItsLoss`.

**Cost.** A job that can't fit keeps the disks full for up to the repair delay after a worker's death, and through a rolling restart.
