# A worker whose only disk hung counted as a good copy for ever

Found by two independent model testers (`history`, `operator`).

**How it showed.** Thirty repair delays after the hang nothing had been copied. `fsck` said healthy, and `can-stop` let a second holder go.

**Cause.** The worker reported `hung`, and only the trash looked at that. A copy counted because its worker was in touch.

**Fix.** A hung worker serves no copy, so health, `status`, `can-stop` and repair all treat it as absent, and it is replaced after the delay. A stuck probe counts as a hang too,
since nothing else reaches an idle worker's device. A worker also reports only once its port is served.

**A wrong first step.** Only making the copy not count would have moved the groups at once, by the rule for a holder that lacks bytes and has no room: a hung worker reports none.

**Tests.** `UnreadableCopiesTest.aHungDiskCountsForNothingAndIsReplacedAfterTheDelay`, `HungDiskTest.aStuckProbeShowsThatAnIdleDiskHangs`.

**Cost.** While one operation takes over 20 s, none of the worker's copies counts.
