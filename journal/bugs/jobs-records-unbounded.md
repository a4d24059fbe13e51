# Jobs' arguments and maps' records had no bound on their sum

**Found by** a developer, by reading.

**Cause.** The leader and every worker hold each running job's record, and a thousand jobs could each have megabytes of arguments.
A worker also kept each finished map's counters until its job ended, for the next scheduler.

**Fix.** The index of running jobs has each record's size, and a large job is refused past 64 MiB. A worker keeps maps' records in an eighth of its heap.
One that doesn't fit is reported and dropped, so the map runs again after a failover. That costs only time, where failing the job would have cost all of its work.

**Test.** `JobsTest.runningJobsArgumentsAreBoundedTogether`, `OutcomesTest.aMapWhoseRecordFindsNoRoomIsReportedOnceAndNotHeld`.

**Cost.** Those refusals and reruns.
