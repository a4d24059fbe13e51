# Unused kept output kept a job's reference out

**Found by** an independent model tester (`jobs2`).

**How it showed.** An ended job's kept output left about 200 MiB free on each worker, while `df` counted 379.
A job with a reference of 240 MiB waited for ever with "The disks are full", and nothing was evicted.

**Cause.** An earlier fix made `StagingCache` check for room before it copies. It evicted only its own copies.
Kept output went only once a disk was crowded, and since no byte was written, the disk never became so.

**Fix.** When the files fit on no disk, unused kept shuffles go, least recently used first, until they do.
None goes while all of them together would free too little.

**Tests.** `StagingCacheTest.keptOutputGivesWayUntilTheFilesFit`, and
`FullDiskTest.theyGiveWayToAJobsFilesOnAnUncrowdedDiskUnlessThatWouldBeInVain`.

**Cost.** A later job makes the evicted output again.
