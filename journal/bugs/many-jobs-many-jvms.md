# Forty small jobs started hundreds of JVMs

**Found by** an independent model tester (`runners7`).

**How it showed.** One analyst's 40 streamed jobs of four tasks each started 342 JVMs under `worker.confine=full`, and took 93 s where they had taken 9.

**Cause.** Since [a runner serves one job at a time](ended-jobs-temporary-files.md), it stayed with its job until that ended. Only four idle ones are kept, so nearly every task started a JVM, and so did each job's arrival at a home.

**A fix that didn't help.** Bounding the early starts: the same run still started 419 JVMs on a loaded machine.

**Fix.** Once a worker has five runners, a job that has none takes the one that has been idle longest, if its tasks [left nothing](next-job-met-leftovers.md). The runner forgets the other job first.
With fewer, each job keeps its own, so two jobs that take turns don't parse their references again for each task.

**Tests.** `RunnerPoolTest.manyJobsThatTakeTurnsPassAFewTidyRunnersAround` and `twoJobsThatTakeTurnsKeepARunnerEach`.

**Cost.** A job whose tasks leave files in `/tmp` still needs a JVM of its own.
