# One quiet worker stopped backups everywhere

**Found by** the design review, and shown by an independent model tester (`verdicts`).

**How it showed.** Two workers that a job didn't need lost their links in turns. An attempt that hung for 90 s got no backup.

**Cause.** A writer may be waiting for a quiet worker in its pipeline, so backups were withheld while any worker was quiet. Among thousands, one usually is.

**Fix.** Writers go round a silent worker within seconds. So a quiet one now excuses only 5 s of an attempt's delay. A reduce whose own home is quiet still gets no backup, which would read there too.

**Test.** `StragglersTest.workersThatAreQuietInTurnsDelayABackupOnlyUntilAWriterWouldHaveGoneRoundThem`.

**Cost.** None measured.
