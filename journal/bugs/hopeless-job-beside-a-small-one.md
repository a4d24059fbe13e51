# A hopeless job kept the disks full for 15 minutes beside a small one

**Found by** an independent tester (a model), with `hopeless-job-beside-another`. The release passed that script.

**How it showed.** A job whose output could never fit made a newer one give up 11 MiB. It then filled the disks again and again, and failed after 928 s. Alone it failed in 10 s.

**Cause.** Any files worth a hundredth of the disks were claimed, and the claimant was spared for as long as files can take to go. The release had that rule too.
By reading, it was met more often once [a waiting writer counted as stuck](job-too-big-fails-late.md), since only a stuck job gives way to one of its own priority.

**A fix that was undone.** A job had no claim to newer jobs' files if its own were over four times as large. Another independent tester (a model) then showed an older job that fitted, and failed beside a newer, hopeless one. The release passed that script too.

**Fix.** The job claims them, but is then spared for only two minutes, the time that finished files take to go.

**Left.** The release failed the hopeless job in 20 s. Beside larger output it still waits 15 minutes: [its need is unknown](../needs-unknown.md).

**Test.** `SpaceTest.aJobWhoseOutputFillsTheDisksGetsOneTryWithTheRoomOfASmallOne`. Only its earlier form was seen failing.

**Cost.** A job that would just fit fails if the small job's unfinished output takes over two minutes to go.
