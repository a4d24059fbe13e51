# Forty small jobs started hundreds of JVMs

**Found by** an independent model tester (`runners7`).

**How it showed.** One analyst's 40 streamed jobs of four tasks each started 342 JVMs under `worker.confine=full`, and took 93 s where they had taken 9.

**Cause.** Since [a runner serves one job at a time](ended-jobs-temporary-files.md), it stayed with its job until that ended. Only four idle ones are kept, so nearly every task started a JVM, and so did each job's arrival at a home.

**Fixes that weren't enough.** With the early starts bounded by the idle runners, the same run started 419 JVMs on a loaded machine. Passing runners on once there were five still started 262: on a worker of 1 GiB, idle ones are stopped for their memory before that.

**Fix.** Once a worker has five runners, or no memory to keep another, a job that has none takes the one that has been idle longest, if its tasks [left nothing](next-job-met-leftovers.md). The runner forgets the other job first.
Until then each job keeps its own, so two jobs that take turns don't parse their references again for each task. None starts ahead of need beside one for the same code.

**Tests.** `RunnerPoolTest.manyJobsThatTakeTurnsPassAFewTidyRunnersAround`, `aRunnerIsPassedOnIfMemoryWouldNotKeepAnother`, `anExpectedJobStartsNoRunnerBesideOneForItsCode` and `twoJobsThatTakeTurnsKeepARunnerEach`.

**Measured** on a loaded machine, with a worker restarted on the way: 78 JVMs and 28 s, where the same run had taken 419 and 139 s.

**Cost.** A job whose tasks leave files in `/tmp` still needs a JVM of its own.
