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
Not tried here: the job with 20 million files. The client's failed call and the reads from disk [were tried later](../overload-and-unexplained.md).

## Tries with a small shuffle buffer

24 workers with 1 MiB of shuffle memory and five metadata nodes shared four cores. One worker was killed in each job, and the stream's reducers slept for 25 s before they read.

| Job | Result |
|---|---|
| A scan of 1.5 GB | 125 s, with no failed attempt. A second scan wrote the same bytes |
| A stream that shuffles 1.5 GB, beside builds on the same cores | No reduce had begun after 1,150 s. The leader changed three times, and two sound workers were left out as cut off. Seven attempts failed, all on connecting to their own worker |
| The same after [the fix for new connections](busy-node-takes-no-connection.md), without the builds | Reduces ran after 320 s. No attempt failed until I started a second cluster on those cores. The leader was then lost, 30 attempts failed on time-outs or for want of a leader, and the script gave up |
| A quarter of that | Reduces ran after 180 s, and one attempt had failed. My time limit cut it off |

So no stream ran to its end, and the loads differ too much to show what the fix gained. No attempt in the logs that I read had a reset connection, and each had its reason.
By reading, no wait in the shuffle fails an attempt: it doesn't count against the task's timeout, and streams that wait send signs of life. Only opening a connection has a limit. That makes starved connections the best guess for the 3,715.

A small buffer has a second cost. Among 600 sources, a home leaves a quiet one alone for 4.8 s, in which its buffer can fill: `PullPlanTest.aQuietSourceAmongSixHundredIsAskedAgainWithinASecond`, a known bug.
