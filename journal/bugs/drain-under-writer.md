# `drain` and `can-stop` let a machine go that was still needed

**Found by** two independent model testers (`clients`, `operator`).

**How it showed.** Three workers were drained under an open `put -`, called drained and switched off. The `put` failed at its close, and a pipe can't be sent again.
`can-stop` let a holder go whose two partners shared a machine. By reading, it also went on past a worker that was cut off.

**Cause.** Both counted only committed bytes. A move copies only those, and swapped a holder out whatever else it had. `can-stop` counted workers.

**Fix.** Writers now [move their bytes](close-on-dead-holders.md) as soon as a drain seals their blocks. Renewals name the writer and the blocks that it is done with, so the leader knows where open writes are (`OpenWrites`).
A drain is not done, and neither a drain nor rebalancing swaps a holder out, while one has bytes in the group. `can-stop` counts those bytes, counts machines, and objects to a worker that is cut off.

**Rejected.** Waiting for every held block to settle needs no new message, but a finished task's output is renewed for two minutes, which would have held up each step of a rolling restart.

**Tests.** `OpenWritesTest`, two cases of `DrainTest`, and `LongWriteTest`.

**Cost.** A move of a group that was written to lately ends up to 5 s later, or a lease later if the writer has exited without saying so.
