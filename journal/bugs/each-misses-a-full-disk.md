# `each` saved cut files from a disk that was or had been full

**Found by** an independent tester (a model), with `each-misses-a-full-xfs`. The manual admitted the case in which the room returns.

**How it showed.** A write of 128 MiB stopped at 64, and the file was saved. XFS showed 3.9 MB as free.

**Cause.** One look at the run's end, with a limit of 1 MiB of its own.

**Fix.** `SpaceLedger.Gauge.isFull` is the one measure for runs and for `Verdict`, and `DiskWatch` applies it throughout a run. See [whole runs](../whole-runs.md).

**Test.** `LauncherTest.aDiskThatIsFullOnlyInTheMiddleOfARunIsNoticed` and the one after it.

**Cost.** 200 looks a second for each run. No run is saved from a large disk with under 64 MiB free.
