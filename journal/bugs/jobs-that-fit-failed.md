# Three ways in which a job that fitted failed for space

**Found by** the developers, by reading. All were known issues, and each test was seen failing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Something else filled the disks in a job's first two seconds, and the job was blamed | Figures from that time were ignored, since they might be older than the job | Workers state their room when they first hear of a job, and any statement that arrives after its start counts | `SpaceTest.aJobWhoseRoomOthersTookAtItsStartWaits` |
| A later night kept its refused maps' records, and failed when there was room | Its homes were never emptied, to spare pulling the kept output again | They are emptied like any job's | `aLaterNightsHomesDropWhatRefusedMapsSentThem`, in `KeptHomesTest` |
| The output of stopped attempts took the room | It stays for up to 13 minutes, and counted as the job's need | The job waits for it, for up to 15 minutes, if its finished parts show that the rest would fit | `StoppedOutputTest.aJobThatWouldFitWaitsForItsStoppedAttemptsOutputToGoButNoLonger` |

The shuffle's expected failure demanded that homes drop refused records unasked. The scheduler decides that, so `refusedAttemptsLeaveHomesThatAreEmptiedAndWhatWasKeptReturns` replaces it, and also compares every record.

**What failed.** The first estimate knew only of reported progress, so a task that ran away between two reports was excused. Waiting for all stopped output is ruled out by `job-too-big`, whose hopeless jobs have stopped attempts and must fail within a minute.
Freeing that output at once would be better, but [only its writer's word names it](stray-copies-outlive-purge.md).

**Left.** A job with no finished part [came later](stopped-output-fails-job.md). A new leader forgets the stopped output. Homes keep their runs while another job uses the same kept output.

**Cost.** One more message from each worker for each job. A later night that is stuck may pull its whole shuffle again. A job whose later parts are far larger than its first can keep the disks full for 15 minutes.
