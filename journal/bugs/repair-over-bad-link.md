# A repair stayed with a target that lost large packets

**Found** while following a lead of an independent model tester (`core13`).

**How it showed.** One of six workers lost packets of over 1,400 bytes, and another was killed. Five groups were repaired in two seconds. The sixth had the first worker as its target,
and its one block of 1.6 MB was still a copy short after 270 s, with no failure logged.

**Cause,** by reading and from the test. `Mender.fetchOrSkip` takes any failed fetch for a frame that nobody has. It asks the holders where the next frame starts, which takes only small packets, and fetches from there.
So each frame costs 30 s for each holder, and the leader hears of a failure only at the block's end. It replaces a target after two. The hours for a full block are worked out, not measured.

**Tried.** Never skipping lets the test pass, but then one lost frame holds up the rest of its range.

**Fix.** A mend ends when the fetch fails at a frame that a holder has just said it has. A lost frame is still skipped.

**Test.** `RepairOverBadLinkTest`. **Cost.** None.
