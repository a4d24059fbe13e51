# After a recovery, a close and a job succeeded with bytes that were on no machine

**Found by** an independent model tester (`operator6`: `recovered-close-without-bytes`, `recovered-job-succeeds-without-bytes`, `recovered-job-never-ends`).

**How it showed.** In the lost stretch a paused writer's lease ran out, or a job was cancelled, and the workers freed their bytes. In the surviving log both were still under way. `put` and `job wait` then exited 0, and the files could not be read. A job that had succeeded ran again, and waited for ever for its freed attachment.

**Cause.** A restore seals blocks and ends jobs. A recovery, or a start on old folders, trusted the open blocks and the task results in its log.

**Fix.** After each recovery or noticed loss, the leader first logs `RedoOpenWork`. It seals every open block, withdraws every task result and starts a new scheduler. Until then no command passes, and a job from before the election can't succeed before the workers have reported. If one of those knows a later index, the jobs from before fail.
A worker that started in the lost stretch counts for that, though it is fenced.

**Rejected.** Cancelling the jobs after every recovery, as a restore does. Most recoveries lose nothing.

**Test.** `JobsTest.resultsFromBeforeALossOfChangesMakeNoOutput`, `IdsTest.eachRecoveryHasOpenWorkRedoneOnceAndByANewScheduler` and `aSecondLossBeforeTheResumeHasOpenWorkRedoneToo`, `LostChangesTest.aJobThatEndedInTheLostChangesDoesNotRunAgain`, `IdsTest.aWorkerThatStartedInTheLostChangesShowsThemThoughItIsFenced`, and the tester's scripts.

**Cost.** Running jobs write their output again after any recovery. The log has a new kind of entry, at which a node of an earlier release stops. A new field would have let it go on with another state.
