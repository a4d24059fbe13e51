# Each restart sent the scrubber back to its first block

**Found by** an independent model tester (`copies`).

**How it showed.** A worker that restarted now and then verified the same first two thirds of its disk, and never found a flipped byte beyond them. The pass's age began anew too, so `RoostScrubLate` could not fire.

**Cause.** The parser of its place took 18 digits. Real block ids have 19, and the test's had two.

**Fix.** `Long.parseLong`. The other patterns with a cap on digits were read: those for groups, blocks, jobs, uploads and replicas take all that their ids can reach.

**Test.** `ScrubPassTest.aPlaceWithARealIdIsKept`. **Cost.** None.
