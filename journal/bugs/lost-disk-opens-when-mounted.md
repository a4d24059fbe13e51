# A job read a lost disk that was mounted while it ran

**Found by** an independent tester (a model), with `lost-disk-opens-when-mounted`.

**How it showed.** The bare mount point held a file `NOT_MOUNTED`. Once the disk was mounted, a running job printed another analyst's blocks.

**Cause.** That file made the mount look [shared](lost-disk-open-to-jobs.md), so the cover was meant for the worker's folder, which was missing. A `worker.dir` that is a dangling link did the same.

**Fix.** A mount point with nothing mounted on it is covered, whatever it holds.

**Test.** `ConfinementTest.aBareMountPointIsCoveredWhateverItHolds`.

**Cost.** A job that is running then sees nothing else of that disk either. Later ones do.
