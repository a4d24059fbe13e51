# The trash was purged with ample space, or when a clock leapt

**Found by** independent model testers (`history/slow-start-empties-trash`, `nights/scan-empties-trash`). The clock was found by the project's own review.

**How it showed.** `restore` failed after a restart in which one full worker came first, after a later scan on a cluster that `df` called 97% free,
and after the leader's clock jumped a day ahead.

**Causes.** Low workers were compared with the live ones, and a refusal for want of machines passed for one for space. Kept output stopped counting as
free when a job used it. The day was measured by the leader's wall clock.

**Fix.** Low workers are compared with all. A refusal counts only if three machines work and no absent worker may be about to bring room. Workers report
the kept output in use, which counts as free until writes are refused. The trash has a clock in the log, which leaders move on by the time that they have been awake.

**Test.** `TrashKeeperTest`. Its three cases about wall clocks were replaced, since the keeper no longer reads one.

**Cost.** One small log entry every 30 s while the trash holds anything. Time without a leader doesn't count, and the day of a removal from before the upgrade starts again.
