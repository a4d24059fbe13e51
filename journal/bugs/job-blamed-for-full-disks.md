# A job failed for disks that others had filled

Found by the project's own review.

**How it showed.** A job that held a hundredth of the disks failed within 30 s, whoever had filled them. So did one whose partition outgrew two nearly full homes while a third had room. A streamed command that met a full disk used up a try.

**Causes.** The scheduler knew the disks' size, but not their free space. A command's failure is only an exit status.

**Fix.** The leader passes the workers' figures on. A job waits if jobs hold under a fifth of the room that has gone since it began, or while other jobs that get on will free a hundredth of the disks. Only figures
that were measured after its start count, since `job-too-big` fills the disks a moment before. A large partition goes on to the workers with most room. A task that fails beside a full disk lacks space.

**Left.** Of jobs that are all stuck, the largest fails. A new leader doesn't know what room a job had before. A command that cleans up a large part of a disk before it exits looks like any other failure: its words alone
are no proof, since they may be of another disk, and a lack of space can purge the trash.

**Tests.** `SpaceTest.aJobWhoseRoomOthersHaveTakenWaits` and the three after it; `AttemptTest.aCommandThatFailsBesideAFullDiskLacksSpace`.

**Cost.** A faulty command on full disks fails only once there is room.
