# A full temporary folder emptied the trash, and a full data disk cost tries

**Found by** independent model testers (`jobs4/full-tmp-empties-trash`, `runners4/full-disk-fails-temp-file-job`).

**How it showed.** A map overflowed a small `/var/tmp`, and the whole trash of a nearly empty cluster was purged. Another job failed after four tries, because the data disk under its `/tmp` was briefly full.

**Cause.** [An earlier fix](temp-file-fills-disks.md) guessed. Any full disk was the work folder's if that was in use, and all its free bytes were booked to the job. If the job had made no folder yet, no disk was measured at all.

**Fix.** `DiskWatch` measures the work folder's disk ten times a second, whether or not the folder exists. A runner's own `/tmp` is measured at the failure. Only a disk that was seen low makes a lack of space, and the job is booked what came back since, with what lies in that `/tmp`.
What is not seen costs a try, which harms nobody else.

**A failed attempt.** Counting the files under `/tmp` itself also counted a worker's folder that was mounted there, so a small job seemed to hold a whole disk. They are counted in the runner's folder.

**Tests.** `AttemptTest.anotherDisksWordsCostATryThoughTheWorkFolderIsInUse`, `theDiskIsKnownBeforeTheJobHasMadeAnyFolder` and `aTemporaryFolderIsTheRunnersOwnOnlyIfItLiesBesideItsJobs`.

**Cost.** One thread in a runner, and a few system calls a second for each attempt. It left [one case](other-disk-empties-trash.md).
