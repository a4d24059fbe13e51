# One full disk kept a worker from starting

Found by an independent model tester (`core1`).

**How it showed.** Other data filled one of three XFS disks. After a restart the worker exited at each try.

**Cause.** A start deleted `scratch/` and made it again, outside the steps that may lose a disk. A full XFS refuses a new folder even just after a deletion.

**Fix.** The tasks' folder is emptied and stays. If it can't be made, tasks do without that disk. The folder of staged files is made when it is needed.

**Test.** `DiskSetTest.aStartEmptiesTheTasksFolderWithoutMakingItAnew`.

**Cost.** None.
