# A disk that a worker had given up was open to every job

**Found by** an independent tester (a model), with `lost-disk-is-open-to-jobs`.

**How it showed.** A disk went read-only. An analyst's `each` then read another's blocks from it, under `worker.confine=full`.

**Cause.** Confinement hid only the disks in use.

**Fix.** Every runner also gets a cover for each lost disk (`LostDisk`). It lies on the mount point, unless that holds other files too. There it needs no answer from a disk that hangs, lets the operator unmount it, and stays on top if it is mounted again.

**Test.** `ConfinementTest.aLostDiskIsHiddenAndAMissingOneStopsNoRunner`.

**Cost and limits.** The first runner after a hang starts up to 5 s later. If the mount holds other files, the cover lies on the folder, and keeps that file system in use until the runner ends. A folder that is taken out of `worker.dir` is no longer hidden, so unmount or empty it.
