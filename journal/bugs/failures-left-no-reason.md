# Failed attempts and stopped nodes left no reason

**Found by** the developers. On 600 workers, 3,715 attempts failed, and the reasons were gone when they were wanted.

**Cause.** A job keeps the logs of its last 20 failures. Its timeline has every reason, but only the last 100 jobs keep one. A node that a signal stopped said nothing.

**Fix.** A worker logs a line for each attempt that fails, unless the scheduler stopped it. A task's own words are left out, since they can quote a file that is later purged. A node names the signal on stderr. `SIGKILL` can leave nothing.

**Tests.** `FailureLineTest` and `SignalTest`.

**Cost.** A line of log for each failure.

## Tries at the unexplained events

Both ran on three cores of a machine whose load was over 100.

| Event | Try | Result |
|---|---|---|
| A scan of 5,000 phenotypes in 2,000 reduces never ended | The tester's script, beside builds on the same cores | Again no verdict in 900 s |
| A worker started anew in `job-too-big` | One run on `22047840` | Each worker started once. The run failed, since its job without reduces had not ended in 60 s |

That run's logs gave a lead: 43 of its 76 failed attempts were kept maps that found no inventory.
Not tried: the small shuffle buffer, the job with 20 million files, the reset connections and the older events of 600 workers.
