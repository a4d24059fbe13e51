# A backup attempt took the room that its original waited for

**Found by** the developers, while reproducing [a needless purge](stopped-output-costs-trash.md).

**How it showed.** A job with one map, whose output fitted, waited two minutes for room. When that came, two attempts shared it, and neither could end. They emptied the trash, and the job was still running after nine minutes.

**Cause.** An attempt that waited for room counted as stalled, and got a backup after 30 s at most.

**Fix.** While an attempt reports that it waits for room, it isn't stalled, and that time is left out of its speed. If its worker hangs, the reports end and it stalls as before. The same job then succeeded in 167 s.

**Test.** `SpaceTest.aWaitForRoomIsNoReasonForABackupButALaterStallIs`.

**Cost.** None known. A backup that began before the disks filled still runs on, and needs its own room. That case was not tried.

**`job-too-big` failed in both runs on four cores** of a busy machine: the job without reduces had not ended in 60 s. In one, no attempt had yet been refused or was waiting. In the other, the first was refused after 56 s, and none was running 3 s later.
Neither run purged anything. That looks like the [known time to fill the disks](job-too-big-fails-late.md), but the earlier build was not run on those cores.
