# A killed `roost mount` sometimes left a dead mount

**Found by** CI, where `MountTest` failed once. With the command on one core, 2 of 40 kills left the mount.

**Cause.** libfuse's `auto_unmount` wakes when a socket of the killed process closes, opens the folder, and unmounts it only for ENOTCONN. The kernel can close the socket before the device.
The open then waits for an answer, and ends with ECONNABORTED. My first guess was the new thread that drops cached pages, which plays no part.

**Fix.** `DeadMountWatch` replaces that option. It unmounts the folder if it can't be opened for any reason.

**Test.** `MountTest.aMountThatIsSlowToDieIsRemovedToo` holds the device for a second after the kill, and failed before.

**Cost.** A waiting `sh` for each mount, in place of a waiting `fusermount3`.
