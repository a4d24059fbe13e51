# One bad disk could stop a whole worker

Found by the project's own review.

**How it showed.** By reading: a damaged `worker.properties` on one disk was refused as another worker's or another format's, and a disk that hung at the start held it up for ever.

**Cause.** The file had no checksum, so damage looked like an operator's mistake. The disks were claimed one after the other, with no limit.

**Fix.** The file has a checksum, and a damaged one costs only its disk. An older file gets one at its next start. Each step of the start runs on all disks at once,
and a disk is left out a minute after another has answered. Clearing `scratch/` may rightly take longer, so there probes decide. A `blocks/` that can't be listed loses its disk too.

**Tests.** `DiskSetTest.noFlippedBitOfAnIdentityIsBelievedOrCostsAnotherDisk`, `anIdentityWithoutAChecksumIsTakenAndGetsOne` and `aDiskThatHangsAtTheStartIsLeftOut`.

**Cost.** The file can no longer be edited by hand.
