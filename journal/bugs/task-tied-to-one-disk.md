# A job failed for space beside roomy disks of the same workers

**Found by** an independent model tester (`jobs6/job-fails-beside-roomy-disks` and `kept-output-fails-job`).

A work folder lies on one disk, and three rules looked at a worker's disks together.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A map that needed 200 MB used each worker's disk of 150 MB, never the one of 1 GB | The disk followed from the task's number | After a refusal it gets the roomiest. A worker that refused it on another disk stays a choice | `RoomierWorkerTest.aRefusedTaskGetsTheRoomiestDiskEvenOfTheWorkerThatRefusedIt` |
| It never left workers with three disks of 150 MB for those with one of 500 MB | Only sums were compared | So is the room for each disk | `RoomierWorkerTest.oneLargeDiskIsRoomierThanThreeSmallOnes` |
| Unused kept output stayed on its disk, and the trash was purged | Kept output gave way only once every disk was crowded | It leaves any crowded disk, and new shuffle files avoid those | `FullDiskTest.ofSeveralDisksOneThatIsCrowdedLosesWhatItHoldsAndGetsNoMore` |

**Left.** The scheduler knows each worker's sum and number of disks. It can't tell one roomy disk among full ones from the same room spread evenly on a worker that it has not tried.

**Cost.** One crowded disk costs its worker the whole of each unused kept shuffle that has files there. `Attach` and `Launch` have one more field each.
