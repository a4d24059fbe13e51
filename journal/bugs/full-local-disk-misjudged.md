# A full local disk was blamed on the task, or on nobody

**Found by** an independent model tester (`jobs`), as `whole-file-full-disk` and `spool-fills-disks`.

**How it showed.** With one rack full, a `--whole-file` job failed in seconds, though other racks had room. A task whose fifth file was larger than its worker's disk was tried for ever, and filled a disk each time.

**Cause.** Only Roost's own `NO_SPACE` counted as a lack of space. The system's error was the task's fault in its work folder, and the cluster's in the spool.

**Fix.** Either is a lack of space, and what is in the work folder counts among the job's bytes, so a job that is too big still fails. A job does not fail for space while its tasks advance on workers that have refused none.

**What is left.** The JDK tells a full disk only by the system's words, which are matched in English. A streamed command that meets a full disk by itself just exits: [that came later](job-blamed-for-full-disks.md).

**Tests.** `AttemptTest.aFullLocalDiskIsALackOfSpace` and `aFullDiskThatIsNotTheWorkersCostsATry`; `RoomierWorkerTest.aJobWhoseTasksStillFindRoomSomewhereGoesOn`.

**Cost.** A job that is too big may fail later, once every worker that runs it has refused it.
