# A restart purged the trash for a job, and a short cut failed one

**Found by** an independent model tester (`operator9`).

**How it showed.** A map fitted only on one worker. When that was stopped for 20 s, the trash was purged within 1.5 s. When it was cut off for 60 s, the job failed for space.

**Causes.** [The wait for a worker](restart-fails-job-for-space.md) kept a job from failing, but not from asking the trash, and the leader notices an absence some seconds later than the scheduler.
A cut-off worker counted as present, although it takes no task. A job also goes on without one for minutes after the cut's end.

**Fix.** A refusal counts, for the trash too, only if no worker has been awaited since. That includes one that has been cut off for under two minutes, and one that the job still leaves out after its cut.

**Tests.** `AbsentRoomTest.theTrashIsNotAskedForAWorkerThatRestarts`, `aJobOutlastsAShortCutOfTheOnlyWorkerWithRoom` and `aJobDoesNotKeepTheDisksFullThroughALastingCut`.

**Cost.** A job that can't fit keeps the disks full for longer during a cut.
