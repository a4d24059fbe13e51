# Reducers waited for a stalled `Check` for ever

Found by an independent model tester (`clients13`).

**How it showed.** With `--task-timeout 5`, a job stood at 4 of 8 reduces with no reason, once a `shared` value had stalled on three workers.

**Cause.** A reducers' worker runs the `Check` again, to build shared values early. Nobody timed that run, and a reducer's wait for its value counted as progress.

**Fix.** The runner stops that run after the job's timeout, and a reducer then builds the value itself. If the run ignores that for a minute, the runner ends.

**Test.** `UserJobsTest.aCheckThatStallsWhereNoTaskRunsItHoldsUpNoReducer`. **Cost.** None.
