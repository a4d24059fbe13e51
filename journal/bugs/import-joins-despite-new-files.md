# A repeated import joined a job that lacked the new files

**Found by** an independent tester (a model). With `--report`, the same command for a new batch said "Joined job 10", and exited 0 without the batch.

**Cause.** The report is the job's output, so the rule for retries applied. It stamps only inputs in Roost, and an import's source is outside.

**Fix.** An import joins nothing, and exits 4 with the other job's number. Joining while the first has not yet listed its source was rejected: the log doesn't know when a listing begins. In format 7 the command makes the refusal.

**Test.** `RetriesTest.anImportJoinsNoOtherSinceItsSourceMayHaveChanged`.

**Cost.** A retry after exit 6 has to wait with `job wait`.
