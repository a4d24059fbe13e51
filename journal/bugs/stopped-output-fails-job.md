# A job that fitted failed for its stopped attempt's output

**Found by** the developers, as what remained of [an earlier fix](jobs-that-fit-failed.md).

**How it showed.** On three disks of 400 MiB, a job's one map was killed when it had written 200 of its 229 MiB. The next attempt filled the disks, and the job failed for space.

**Cause.** A job waited for its stopped output to go only if its finished parts showed that it would fit. This one had none.

**Fix.** Without a finished part, the estimate comes from the attempts whose output grew as they read on. They must have written most of the job's output.

**That was not enough.** The job now waited, but had not ended after 43 attempts and seven minutes. Each began when one earlier attempt's room came back, filled that, and left its own output in the next one's way. Jobs with finished parts had the same rule.
So refused tasks now pause until the workers have room for the estimate, or for four minutes, since it may be too high. Meanwhile they count as waiting writers, so the job can still ask the trash and other jobs for room. The same job then succeeded three minutes after the kill.

**Tests.** `StoppedOutputTest.oneThatHasFinishedNoPartIsJudgedByItsProgress` and `itsRefusedTasksDoNotFillThatRoomAsItReturns`.

`job-too-big` passed its conditions in two rounds of two, on four cores and with no start-up cache. The job without reduces failed after 52 and 54 s, most of which it took to fill the disks, and the other after 36 and 24 s. The run was cut off before its final check of the history.

**Left.** A task that reads all its input before it writes, as `sort` does, gives no estimate. The scheduler hears the same from it as from the hopeless tasks of `job-too-big`, which must fail within a minute: `soDoesOneWhoseProgressSaysNothingOfItsOutput`.

**Cost.** The estimate errs towards waiting. A job that is somewhat too large, and has lost an attempt, fails after 15 minutes and not at once.

**Later.** That output also [cost the trash](stopped-output-costs-trash.md), and a paused job [said that empty disks were full](paused-job-says-disks-are-full.md).
