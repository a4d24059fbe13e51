# A hopeless job kept the disks full for 15 minutes

**Found by** an independent tester (a model): of three jobs that could not fit, the last failed 15 minutes after the second.

**Cause.** After a job had given up much output, nobody failed for as long as such output can take to go. It usually goes in two or three minutes, but the scheduler could not see that: the stuck job filled each crumb that came back, and left its own refused output there.

**Fix.** Refused tasks pause meanwhile, so the disks empty. The wait ends once the running jobs make use of all the room that was lost since those jobs began. The stuck job then gets one try with all of it.
It is still spared for two minutes, and for 15 while room is missing, as when somebody else has saved files.

**Rejected,** on paper: comparing the sums of the jobs' holdings before and after. Those count a task's tries on several workers as if they were on the disks at once, so the wait would end too soon.

**Tests.** In `SpaceTest`, `besideALargeOneItLeavesTheDisksAloneUntilThatRoomIsBackAndFailsAfterOneTryWithIt` and the one after it.

On three disks of 200 MiB with a delete delay of 3 s, the older of two hopeless jobs failed after 166 s. Before, it was still running when the run was stopped at 334 s. One that fitted alone succeeded in 95 s. Each was run once.

**Cost.** A job without an estimate of its output waits for all of that room, or four minutes, even if a part would do. Files that are removed meanwhile pass for that room.
