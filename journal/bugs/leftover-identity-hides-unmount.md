# An unmounted disk went unnoticed, and blocks landed on its mount point

Found by an independent model tester (`operator1`).

**How it showed.** A worker had once started without its disks, and exited. When one was later unmounted, `fsck` stayed healthy and new blocks went below it.

**Cause.** The probe and the writes only asked whether the folder had a `worker.properties`, and the refused start had left one there.

**Fix.** `Presence` also compares the folder's device and inode with those of the start.

**Test.** `SeveralDisksTest.noBlockIsStartedWhereADiskHasGone`, which now leaves such a file, and also waits for the loss.

**Cost.** One more `stat` for each probe and new block.
