# A flipped bit in the leader's plan file failed a running job

Found by an independent model tester (`core1`).

**Cause.** Any I/O error in writing a plan or reading it back failed the job.

**Fix.** `Plans` makes the plan again, and points the tasks at the new file. The launch counts as a fault of the cluster, and is tried again.
Planning that can't write tries every 2 s, and the job's status says why.

**Test.** `SchedulerHostTest.aDamagedPlanIsMadeAgain` and `planningOutlastsAFaultOfTheLeadersDisk`.

**Cost.** None without a fault.
