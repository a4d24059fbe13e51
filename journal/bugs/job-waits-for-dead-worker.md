# A job waited without end for a dead worker's room

**Found by** an independent tester (a model). The README had it as a known issue.

**How it showed.** A task fitted on one worker only, which died for good 8 s into the job. The job still ran after 148 s, with a repair delay of 5 s, and filled a small disk again and again.

**Cause.** A stuck job is excused if something else has filled the disks. `Arbiter` measured that as the most room that the job had ever seen, less the present room. The first sum had the dead worker in it and the second did not, so the excuse never ended.
The first guess, `Prospects.awaitsWorker`, was wrong: that wait ends with the repair delay.

**Fix.** `Prospects` remembers the room of each worker's disks, and compares only those that are there now. An absent worker's figure is kept for its return.

**Test.** `AbsentRoomTest.roomThatWentWithADeadWorkerWasNotFilledBySomethingElse` fails without the fix. The tester's script and its control held once each.

**Cost.** The scheduler keeps one figure for each running job and worker, and sums them each second. That was not measured.
