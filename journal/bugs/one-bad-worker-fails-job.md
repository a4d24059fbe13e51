# One worker without runners failed a job that ran on the others

**Found by** an independent model tester (`core1`).

**How it showed.** One worker of six could start no runner. The maps on the others worked without reporting progress, and after 20 s the job failed.

**Cause.** Failed starts were counted in a row, wherever they happened, and only progress or a result cleared the count.

**Fix.** The job fails only if it has no attempt on a worker whose starts have not failed, and the task has no such worker left to try, or eight have failed.

**Test.** `SickWorkersTest.oneWorkerWithoutRunnersDoesNotFailAJobWhoseOtherTasksAreQuiet`.

**Cost.** None. The bad worker is still offered tasks, which fail there and go elsewhere.
