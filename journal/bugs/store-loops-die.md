# A worker lived on after one of its loops had died

Found by the project's own review.

**How it showed.** By reading: one unchecked exception ended the heartbeats, a group's keeper, or the thread that times every connection. The process went on without it.

**Fix.** The death of a loop of the block store stops the worker, with the cause. The watchdog logs a look that fails, and goes on to the next.

**Tests.** `DeadLoopTest`, `WatchdogTest`.

**Cost.** None.
