# Jobs used a worker's first disk however full it was

Found by an independent model tester (`core1`).

**How it showed.** Each worker of a full cluster got an empty second disk. A job with a reference then tried for ever, with "No space left on device".

**Cause.** References and runners' jars went to the first disk, and working folders to each in turn. Every failure to stage was blamed on the cluster.

**Fix.** A job's files go to a disk with room, at best the one that has them already. Unused copies give way, and if that isn't enough the failure is blamed on space. Jars and working folders pass over crowded disks.

**Tests.** `StagingCacheTest.filesGoToADiskWithRoomAndAreFoundThereAgain` and `filesThatFitNowhereAreBlamedOnSpaceOnceUnusedCopiesHaveGone`, `RoomTest`.

**Cost.** With several disks, each attempt asks them for their free space.
