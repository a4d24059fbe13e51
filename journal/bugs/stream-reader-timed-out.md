# A mapper that kept reading was killed for "no progress"

**Found by** an independent model tester (`jobs`: `reader-timed-out`).

**How it showed.** A mapper that took 10,000 lines a second of a gzip file met `--task-timeout 5`.

**Cause.** Only reads of stored bytes counted, and one of 256 KiB can expand to minutes of input.

**Fix.** Each 64 KiB that a command takes from its stdin counts, through the new `TaskContext.progress`. That covers reducers and combiners.

**Test.** `StreamJobTest.takingInputIsProgress`. **Cost.** None.
