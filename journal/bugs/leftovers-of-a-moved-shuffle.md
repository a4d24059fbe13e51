# What a moved shuffle left behind took room and time

**Found by** tracing the scripts of an independent model tester (`jobs11`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a cut of 30 s, a shuffle that fitted failed for space with all disks full | The cut-off worker's maps had run again elsewhere, and their first logs, a quarter of its disk, stayed until the job's end | Once every map has an output that counts, a home drops its other finished outputs | `ShuffleTest.theLogsOfMapsThatRanAgainElsewhereLeaveTheDisk` |
| Maps stood still for 45 to 55 s after partitions had moved | By reading: a source holds batches for a lot for up to 65 s after its last pull, and knows it by its first partition. A lot that had become part of another was waited for | A new lot's first pull ends the wait for lots that began with any of its partitions | `JobLogTest.aHomeWhosePartitionsHaveJoinedAnothersHoldsNoMapBack` |

**Not tried.** Making a worker forget the job when it is left out would free the logs sooner, but it may hold results that are not in the log yet.

**Cost.** An output that lost can no longer stand in for one that is lost later. Its map runs again.
