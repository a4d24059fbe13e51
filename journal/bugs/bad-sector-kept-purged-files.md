# One bad sector kept several purged files on a disk

**Found by** an independent tester (a model).

**How it showed.** The sector that a purged file shared with a live one was unreadable. That file and every later purged file of the block stayed whole on that disk, and the log advised another file system.

**Cause.** The kernel reads a page before it zeroes a part of it, so punching failed. The worker then gave up the block's other holes, and nobody suspected the sector.

**Fix.** A hole that fails is punched in three pieces, and its whole pages need no read. An edge that still fails has the neighbour checked, whose repair writes the page anew. A failure holds up no other hole, nor the block's file on another disk.
The worker doesn't zero the page by itself, since the error may pass and the neighbour's bytes may be the last good ones.

**Test.** `PunchRunTest`, with a model of the kernel. The tester's script shows it on ext4.

**Cost.** None on a sound disk.
