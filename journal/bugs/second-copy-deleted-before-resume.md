# A worker deleted a block's second copy before the resume

**Found by** an independent model tester (`operator13`), by reading. Two tests confirmed it. It was not shown on separate processes.

**How it showed.** After a restore or lost changes, a worker had a block on two disks, or moved one off a full disk. It mended the ranges that the old metadata names, and deleted the other copy. That one could have bytes which only a newer backup names.

**Cause.** The hold on deletion reaches a worker as an endless delete delay. Only the planner's deletions looked at it, and `Mender` didn't.

**Fix.** During a hold `Mender` leaves both copies. The first round after the resume drops one.
Keeping them is not enough: the longest is read, and a move off a full disk could have left that one unmended. So during a hold a block moves only if it has to grow.

**Tests.** `SeveralDisksTest.whileNothingMayBeDeletedACopyKeepsWhatOnlyANewerBackupNames` and `whileNothingMayBeDeletedALongerCopyOnAFullDiskIsMendedInPlace`.

**Cost.** Until the resume such a block takes room twice, and each round of its group verifies it again.
