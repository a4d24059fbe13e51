# A worker or a disk with room was passed over

**Found by** an independent model tester (`jobs6`), as leads from reading. Tests confirmed them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job failed for space beside a roomy worker that had once refused another of its tasks | `Space` kept one set of outgrown workers for the job | It keeps one for each task, and forgets them when the job's time starts again | `RoomierWorkerTest.aRoomyWorkerThatOnceRefusedOneTaskStillGetsAnother` |
| Map output went to a full disk beside one with 800 MiB to spare | Once no disk had 1 GiB above its reserve, `Disks.choose` took all in turn | Those with at least half the room of the roomiest take turns | `DisksTest` |

That left [workers on one host](own-disks-counted-as-shared.md).

**Cost.** Each task of a job that can't fit may try a roomier worker once.
