# What a failed move had written escaped a purge

**Found by** an independent model tester (`core9`), by reading. A unit test showed it.

**Cause.** An open write moves its bytes out of a block that has lost a holder. If the move failed part way, its partial copy was forgotten, so the file didn't list it among its strays.
A purge left those bytes until their block settled.

**Fix.** `Mover` records, for each piece, what the failed try synced or sent, and `Forwarding` adds that to the file's strays.

**Test.** `StrandedWriteTest.aFileRecordsWhatAFailedMoveWrote`. **Cost.** A file's record grows by a few ranges for each failed try that sent some of its bytes.
