# A full disk was measured in the wrong place, and for the wrong job

**Found by** the project's own review, by reading.

**How it showed.** A task that filled its `/tmp` on another data disk and tidied up used up a try. And whatever came back to a disk while an attempt ran counted as its bytes, so a small job could pass for the largest.

**Causes.** Only the work folder's disk was watched. Free space doesn't tell whose files went.

**Fix.** The disk of `/tmp` is watched too. No more counts as an attempt's than its runner and the runner's programs wrote meanwhile, by `/proc/self/io`.

**Left.** A disk that is full for less than a tenth of a second goes unseen. Of jobs that are all stuck, the largest fails: to run them in turn, one would have to give back its shuffle and its logged results, which no command does.

**Tests.** `DiskWatchTest`. Its `aDiskThatWasFullForAMomentIsKnownToHaveRunLow` and `SpaceTest.twoJobsThatFitOnlyOneAtATimeBothGoOn` are marked as known bugs.

**Cost.** What a task took with `fallocate` and removed again doesn't count, so its job waits where it failed.
