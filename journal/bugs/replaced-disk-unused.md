# Repair stayed on a full disk beside an empty one

Found by an independent model tester (`operator`).

**How it showed.** A lost disk was replaced after its blocks had filled the other. The new one stayed empty, and a quarter of the blocks at two copies.

**Cause.** A failed mend left a partial file, and a block always stayed on the disk that had its file.

**Fix.** `RepairRoom` moves a block that has outgrown its disk to the emptiest. The old file is the first source of frames, and goes once the new one is whole and synced.
That also mends a lead: of two copies on one worker only the longer was used, even where only the shorter had a good frame.

By another lead, writing the same pages again after a failed sync may not reach the disk. Nobody has seen that. Those pages are now dropped first, and whatever a mend overwrites is read back from the disk.

**Tests.** `SeveralDisksTest.aBlockThatHasOutgrownItsDiskGoesToAnother` and `twoCopiesOnOneWorkerMendEachOtherWhileTheOtherHoldersAreDown`, `ReconcileTest.aMendThatCannotBeReadBackHasFailed`.
No test shows the dropping of pages.

**Cost.** Frames that are mended in place are read once more. A new copy isn't.
