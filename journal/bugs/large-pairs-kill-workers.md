# Long records ended every worker

Found by independent model testers (`jobs`, `limits`).

**How it showed.** With lines of 40 or 60 MiB, workers with 2 GB exited with `OutOfMemoryError`, one after another as the partitions moved on.

**Cause.** A merge held two blocks of each run and one to write, and none was counted. Twelve pulls could each bring such a record, and each answer to a pull held two copies.

**Fix.** A run's reader holds one block, and a long record is written without a copy. Merges, purges and mirrors lease what they hold from one budget, and a merge has no more runs than fit in it. A home admits large batches by their weight, and a source streams them. Logs' indexes have a budget, and go to the log beyond it. A job with more maps than a worker could list fails with the reason. `JobHome` survives an exception.

**Not chosen.** One budget for sending and receiving: two workers that each held theirs to send would wait for each other.

**A slip.** The rewritten `Output` dropped all it held when a log's file could not be made. `ShuffleTest` caught that.

**Tests.** `ShuffleLimitsTest` (long records, a long damaged slice, the number of maps, the exception), `LotTest.largeBatchesAreLetInOneAtATime` and `OutputTest`.

**Cost.** Reducers of very long records take turns on a small worker. A log is read back 2 MiB at a time.
