# Failed attempts and stopped nodes left no reason

**Found by** the developers. On 600 workers, 3,715 attempts failed, and the reasons were gone when they were wanted.

**Cause.** A job keeps the logs of its last 20 failures. Its timeline has every reason, but only the last 100 jobs keep one. A node that a signal stopped said nothing.

**Fix.** A worker logs a line for each attempt that fails, unless the scheduler stopped it. A task's own words are left out, since they can quote a file that is later purged. A node names the signal on stderr. `SIGKILL` can leave nothing.

**Tests.** `FailureLineTest` and `SignalTest`.

**Cost.** A line of log for each failure.
