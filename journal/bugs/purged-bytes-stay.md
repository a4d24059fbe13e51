# A purged file stayed on the disks while others wrote to its block

**Found by** two independent model testers (`history`, `operator`).

**How it showed.** Beside a trickle of small files, purged bytes stayed for 12 minutes. Beside a slow `put -` they stayed for as long as it ran. About two minutes are promised.

**Cause.** Garbage was whatever is not live, so only a settled block could have any: in the others, that includes what writers have yet to commit.

**Fix.** Ranges that are freed in an open or held block are recorded until it settles. Manifests list them, and holders punch them out after the usual delay. A commit that names such a range is refused,
since a task's withdrawn result can be reported again. Only entries that say so record them, so older ones apply as they did.

**Rejected.** Sealing a block that loses a file. It needs no new table, but each purge would make the block's writers send their bytes again, and its tasks run again.

**Tests.** `BlocksTest` and `GroupPlannerTest`. The simulation's checks of deletion cover the new path.

**Cost.** A new table, and one more look-up for each range of a commit.
