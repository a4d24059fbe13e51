# Workers on one host counted as having the same disks

**Found by** an independent model tester (`jobs6`), as a lead from reading. A test confirmed it.

**How it showed.** With several workers on a host, each on disks of its own, a job's share of the disks was overstated. A small job failed on full disks where it should have waited.

**Cause.** `Roster.overDisks` knew only a worker's address, and must not count a local cluster's one disk twelve times.

**Fix.** A worker names its file systems' device numbers when it attaches. Those with the same host and devices count once. One that names none is treated as before.

**Tests.** `SpaceTest.aSmallJobWaitsOnWorkersOfOneHostIfTheyHaveDisksOfTheirOwn`, `DiskFactsTest`.

**Cost.** One more field in `Attach`. Workers that share only some disks, or one pool under several device numbers, count them for each, so a job must hold more before it fails.
