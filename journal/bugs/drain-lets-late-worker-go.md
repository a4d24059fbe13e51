# A drain let go of a worker that kept a block's second copy

**Found by** the project's own review of [an earlier fix](late-worker-frees-second-copy.md). An independent model tester (`operator13`) lost a file by it: the drained workers had all three copies.

**How it showed.** A worker that had missed a resume kept blocks that had only one other copy. It was in no group, so `drain` said at once that it may be switched off.
`can-stop` was right: too few copies mean a holder that is silent or catching up, and it objects to that.

**Cause.** A drain counted only the groups that the log gives the worker.

**Fix.** It also waits while a block that the worker last reported as kept is still scarce, and such a worker is not forgotten if it falls silent. A joiner reports those too, since the drain cancels its move before its next report.
A worker reports before it has looked at its groups, so until five seconds after its first report to this leader any resumed group that lacks a copy holds its drain.
At first a worker that a new leader never heard passed as drained, which an independent model tester (`operator14`) showed. So beside a missing block, such a worker is not forgotten either, and after a resume its drain lasts until the files with that block are removed.

**Rejected.** Holding every drain while any resumed group lacks a copy: one missing block would hold all of them for good.

**Tests.** `RelocationTest.aLateWorkerIsNotLetGoUntilThreeOthersServeWhatItKeeps`, `GroupStateTest.aJoinerReportsWhatItWouldKeepOutsideTheGroup`.

**Left.** A worker whose disks took over five seconds to list could pass for drained. [That was fixed later](slow-disks-pass-for-drained.md).
