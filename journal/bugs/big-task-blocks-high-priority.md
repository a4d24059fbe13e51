# A large task of low priority kept a high one from starting

**Found by** an independent tester (a model).

**How it showed.** A low job's mappers each held 700 MiB, on workers with `--memory 1g`. A scan of high priority, which takes 3 s alone, had not ended after 90 s.

**Cause.** `Supervisor` started nothing while its tasks took too much memory. It stopped only attempts that ran beside one of higher rank, so a single large one was never stopped for one that waited.

**Fix.** An attempt that outranks all running ones starts even then. The usual rule then stops the lower ones, if memory is still short at the next second.

**Test.** `SupervisorTest.aTaskThatFillsTheMemoryAloneGivesWayToHigherPriority`.

**Cost.** Both take memory until the lower task has stopped.
