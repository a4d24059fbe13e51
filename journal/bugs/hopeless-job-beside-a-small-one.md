# A hopeless job kept the disks full for 15 minutes beside a small one

**Found by** an independent tester (a model), with `hopeless-job-beside-another`. The release passed that script.

**How it showed.** A job whose output could never fit made a newer one give up 11 MiB. It then filled the disks again and again, and failed after 928 s. Alone it failed in 10 s.

**Cause.** Any files worth a hundredth of the disks were claimed, and the claimant was spared for as long as files can take to go. The release had that rule too.
By reading, it was met more often once [a waiting writer counted as stuck](job-too-big-fails-late.md), since only a stuck job gives way to one of its own priority.

**Fix.** A job has no claim to the files of newer jobs of its priority if its own are over four times as large. Output stays, so both could not have fitted anyway.

**Left.** Beside larger output, or that of a lower priority, it still waits: [its need is unknown](../needs-unknown.md).

**Test.** `SpaceTest.aJobWhoseOutputFillsTheDisksGetsNoSmallerOutputOfANewerOne`, which was seen failing.

**Cost.** If the large output would just have fitted in place of the small one, the older job now fails, and not the newer. Earlier stages' files count as output here, though they would have gone.
