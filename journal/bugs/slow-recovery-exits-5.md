# A slow recovery exited 5, and took effect all the same

**Found by** an independent model tester (`operator10`).

**How it showed.** Filling two empty nodes took 35 s. After 20 s `meta recover` exited 5, "nothing changed", and nothing was served. The operator started the absent nodes instead.
The full start went on from the recovery's log, and an acknowledged file was gone.

**Cause.** Two. The wait for a leader failed with `UNAVAILABLE` even after the ballot. And `Headway` excused a leader only during a transfer, so the first gap between two batches after 10 s
was "stuck", as was a member's check of a snapshot. By then the absent nodes were no longer excused, and nobody stood again.

**Fix.** `Recovery` turns every failure after its first step into `OUTCOME_UNKNOWN`. It waits for as long as the winner is filling a quorum, for up to three terms, and the call has no time limit while the node lives.
A second command joins the wait: it used to exit 5, or say that no recovery was needed. `Headway` counts a follower's advance toward the entries that wait, and an installed snapshot, whose check gets time by its size.
Counting every delivery would be wrong: a leader with a hung disk can hand out new entries for as long as clients send them.
`meta replace` has no such path: its one change fails with `OUTCOME_UNKNOWN` once logged.

**Tests.** `SlowRecoveryTest`, `HeadwayTest`.

**Cost.** A leader that is stuck while it refills a member that a quorum needs steps down when that ends, which is up to 2 minutes later if the member hangs over its snapshot.
At first that held for any member: see [straggler-keeps-hung-leader](straggler-keeps-hung-leader.md).
