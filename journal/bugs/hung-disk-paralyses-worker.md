# One hung disk of two took a whole worker out

**Found by** an independent model tester (`core3`: `hung-disk-paralyses-worker`).

**How it showed.** The worker started again without the disk, and 20 s later was `hung` for good.

**Cause.** Each ended runner's jar was deleted on a virtual thread, which keeps its carrier while the disk hangs. It is [an earlier bug's](hung-disk-never-lost.md) kind, brought back by [the check of that jar](jar-copy-unchecked.md).

**Fix.** A runner's life has a platform thread. **Test.** `RunnerProcessesTest.theThreadThatDeletesARunnersJarHoldsNoCarrierIfTheDiskHangs`. **Cost.** A thread for each runner.
