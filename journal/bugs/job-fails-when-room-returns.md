# A job that waited for room failed when it got some

**Found by** an independent model tester (`jobs4/job-fails-when-room-returns` and `job-fails-when-neighbour-ends`).

**How it showed.** A job rightly waited for disks that others had filled. Room was made, or the other job ended, and within seconds it failed for lack of space, with no further attempt.

**Cause.** Its time ran on while it was excused, and the excuse was worked out from the present figures. So the old refusals condemned it as soon as the excuse was gone.
The same held for a small job that grew past a hundredth of the disks after its wait.

**Fix.** When a wait for others ends, the job's refusals are forgotten. And whatever had excused a job, it fails only if it has been refused since.

**Tests.** `SpaceTest.aJobThatHasWaitedForItsRoomGetsANewStartWhenThatReturns`, `aJobThatHasWaitedForAnotherOutlivesItsShuffle` and `aSmallJobThatGrowsOnceRoomIsBackIsNotFailedForOldRefusals`.

**Cost.** A job that has waited and still doesn't fit needs two or three more refusals to fail.
