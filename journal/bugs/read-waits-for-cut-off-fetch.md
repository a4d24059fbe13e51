# A read of freed bytes waited for a worker that was cut off

**Found by** the fault runner, in CI: under `worker-without-workers`, one read stalled for 30.4 s, until the cut healed.

**Cause,** from that run's history and by reading. The file was removed a tenth of a second into the read, which went through the cut-off worker. When the client turned to the holders, after 5 s, they had freed the bytes.
The worker's fetch still showed life, so the client went on waiting for it.

**Fix.** Once every holder has answered that it has no good frame, an overdue fetch is dropped, and its worker is passed over in the next round.

**The first fix missed** holders that had deleted the block's file, which answer differently from those that have a hole in it. An independent model tester (`core13`) showed that with a purged file.
A live file whose whole group had moved waited in the same way, before the client asked where the group was.

**Tests.** `ReadTest.doesNotWaitForItOnceEveryHolderLacksTheBytes`, `doesNotWaitForItOnceEveryHolderHasDeletedTheBlock` and `doesNotWaitForItOnceTheGroupHasMoved`.

**Cost.** A read fails where only a very slow cache still had the bytes.
