# A stopped worker's sweeper could still write

Found by the project's own review.

**How it showed.** About one run in 60 of the shuffle's `KeptShuffleTest` could not remove its folder, and the class had been told to ignore that.

**Cause.** `Sweeper.close` only set a flag. Removals and incoming mirrors weren't awaited either.

**Fix.** It interrupts its threads and joins them. An interrupted read is no longer taken for damage. Then `Disks.close` waits for the files that are being made or removed, and refuses more. The test class is strict again.

**Test.** `ShuffleLimitsTest.aStoppedWorkerHasNoSweepingThreadLeft`. **Cost.** A stop waits some seconds for a hung disk.
