# Large reports hung a job, its cancel and `job list`

Found by independent model testers (`jobs`, `limits`, `guards`).

**Cause.** A job's end carried all its counters. The log's refusal of its size was taken for an unknown outcome, and retried. A cancel sent the same report.
`job list` sent all jobs' arguments and counters in one message. A task's result of over 16 MiB broke its runner's session.

**Fix.** A job's different counters may take 8 MiB; past that it fails at once, with the reason. A refusal as invalid is final, and a failed job then ends without its figures.
A cancel leaves a large report to the scheduler. `job list` reads pages, and the web page gets only figures. A result that is too large fails its task, with the sizes.

**Test.** `TotalsTest.moreCountersThanAReportHoldsFailTheJob` and `SchedulerHostTest.jobsWithLongArgumentsAreListed`.

**Cost.** The new limit on counters.
