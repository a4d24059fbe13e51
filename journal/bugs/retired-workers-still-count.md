# Retired workers still counted

**Found by** models that reviewed and tested [the fix for drains](drain-undone-by-reboot.md).

**How it showed.** Each of these was reproduced in a test:

- With half of the workers retired, a new leader never ended its hearing, so the witnessed index stood still until the next save.
- One death in a rack with two retired workers passed for a rack's outage, and its repair waited four times as long.
- Three deaths beside five retired workers passed for a mass silence, which holds back even urgent repairs.
- After a failover, a retired worker was listed for another repair delay, and held up `upgrade finish`.

**Cause.** Format 5 keeps a drained worker on record for good. Format 6 keeps it for one repair delay.

**Fix.** `Topology.workersInUse` leaves out the drained workers that are in no group. A new leader stops listing one as soon as it has missed its first report.

**Left.** For those five seconds it is listed as draining. It may be running, with a job's work or a scarce copy, and `roost drain` takes a worker that is not listed for one that may be switched off.

**Tests.** `DrainTest.aNewLeaderDoesNotWaitAnewForARetiredWorker` and the three after it. No cost was timed.
