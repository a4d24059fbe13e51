# `/health` was 200 with no live worker

Found by an independent model tester (`operator`).

**How it showed.** All three workers were down, and one was in a restart loop. About half of the answers were `ok`.

**Cause.** After each registration the leader waited 5 s for the worker, and meanwhile named no obstacle to writes and counted no blocks. The check gave up after 3 s, and made a warning of that.

**Fix.** The leader waits only for a worker that was live until then. The check counts by the latest reports without waiting for new ones, and fails if it gets no count.

**Tests.** `UnreadableCopiesTest.aRestartLoopHidesNoRefusalOfWrites`, `ObserverTest`.

**Cost.** The check may count a worker's copies for 3 s after its death. `fsck` still waits.
