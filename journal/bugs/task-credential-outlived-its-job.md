# A task's credential outlived its job, and acted for any job

**Found by** reading docs/security.md, which admitted it.

**How it showed.** With the credential that a worker gave its runners, `SecurityTest` read a file's entry while no job ran, and made a folder in the name of
another job's owner. So a withdrawn analyst whose job had kept a copy could go on reading until the keys changed.

**Cause.** A worker made one credential at its start, for all its runners and all their jobs. Requests named their job themselves.

**Fix.** The identity is now `task:JOB:ISSUER:OWNER`, and comes with each job. `TaskGate` refuses a request that names another job, and asks at each request
whether the job runs. A metadata node reads that from the log. A worker knows it of its own tasks, and asks about others'. Streams are checked every 2 s.
A runner's own credential only opens its own session: runners' ids are consecutive, so one could otherwise have attached as the next, and got its jobs.
A worker starts no task of a withdrawn owner, since a runner reads block files without any credential.

| Not chosen | Why |
|---|---|
| An expiry, with renewals | It needs clocks, and a long failover would end running jobs |
| Running jobs in each heartbeat's reply | A new job's task could come before the list, and a cut-off worker would keep an old one for strangers too |
| Asking about a worker's own tasks too | Tasks would stall in each failover. While a worker hosts a job, that code runs there in any case |

**Tests.** `SecurityTest.aTasksCredentialReadsNothingOnceItsJobHasEnded` and `aTaskActsForNoOtherJob` grew out of two that were marked as known bugs. `TaskGateTest`, `TaskAgentTest`.

**Cost.** A task's call to a metadata node takes one more round among the members, and so does one to a worker other than its own. Each job opens its own connections.
An identity has 96 bytes on the wire, not 64. A withdrawn analyst's jobs fail, where they went on.
