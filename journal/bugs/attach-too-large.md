# After a failover no worker could attach

Found by independent model testers (`jobs`, `limits`). No job ran until the workers were restarted.

**Cause.** An attach carried each held map's counters and note, and passed 64 MiB. It also listed every task that had ended as running, and the kills
that answered it overflowed the session's queue of 10,000 orders.

**Fix.** Past 64 KiB of a job's maps, an attach lists them abridged, and their counters follow as ordinary ends. Such maps' notes are dropped, as nothing reads them.
The scheduler says which results are logged, and those are not listed. A session is cut off only if a long queue is also 30 s old.

**Test.** `OutcomesTest`.

**Cost.** Abridged maps' counters are sent again at each attach.
