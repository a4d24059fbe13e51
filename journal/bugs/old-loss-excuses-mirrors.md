# A worker that had left for good excused every short mirror

**Found by** the design review, by reading.

**How it showed.** Not on real processes. A mirror that lacks a slice is either short after a second death, or damaged. The scheduler told which by whether its term had lost any worker.
So after one worker had left, a damaged mirror could cost its map a second rerun. And a new leader took a second death for damage, and decoded live workers' files too.

**Fix.** The job goes by what it knows itself: whether it has lost a worker, or a mirror stands in for some of its input.

**Test.** `KeptMapsTest.aMirrorThatLacksASliceIsTakenForDamageUnlessAWorkerOfTheJobHasDied`.

**Cost.** None.
