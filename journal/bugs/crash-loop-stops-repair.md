# A worker in a restart loop was never replaced

Found by two independent model testers (`history`, `operator`).

**How it showed.** A worker exited after it had registered, and was restarted every 5 s. Its blocks stayed at two copies.

**Cause.** Each registration began the repair delay again, and made the leader wait for the worker's first report.

**Fix.** `Absence` outlasts incarnations, and ends only after a quarter of the delay, or 5 s, of steady service. The leader waits only for a worker that was live until it registered.
A worker that reports and then exits would still have cancelled its move at each return. So after three returns and a whole delay it is *unsteady*: its copies are replaced, and `fsck` doesn't count on them.
It still serves reads and takes writes that need it, so that a cluster of three refuses none.

**Tests.** `UnreadableCopiesTest`. The simulation now has workers that register and exit for ever, and workers that serve only in spells.
`PlacementTest.repeatedOutagesDoNotPileUpGroups` failed, and was eased. That hid [a bug of this fix](flapping-piles-up-groups.md).

**Cost.** A worker that fails again within 30 s of a return gets no new delay.
