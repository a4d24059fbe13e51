# A read of freed bytes waited for a worker that was cut off

**Found by** the fault runner, in CI: under `worker-without-workers`, one read stalled for 30.4 s, until the cut healed.

**Cause,** from that run's history and by reading. The file was removed a tenth of a second into the read, which went through the cut-off worker. When the client turned to the holders, after 5 s, they had freed the bytes.
The worker's fetch still showed life, so the client went on waiting for it.

**Fix.** Once every holder has answered that it has no good frame, an overdue fetch is dropped, and its worker is passed over in the next round.

**Test.** `ReadTest.doesNotWaitForItOnceEveryHolderLacksTheBytes`.

**Cost.** A read fails where only a very slow cache still had the bytes.
