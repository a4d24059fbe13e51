# One slow disk kept five metadata nodes from electing a leader

**Found by** an independent model tester (`power`).

**How it showed.** One node's drive took 0.4 s for a flush. After a power cut all five ran, and none was ever elected. `meta recover` didn't help.

**Cause.** A start of all five needs every vote. A vote costs two syncs, Ratis gives an election 1 to 1.5 s, and each retry opens a new term, which costs them again.
Ordinary elections had the same limit whenever they needed a slow node.

**Fix.** After two terms without a leader, a candidate collects the next term's votes during Ratis's pre-vote, which repeats without raising the term (`Canvass`). Once they are in, the pre-vote passes,
and Ratis's election is answered from them. Ordinary candidates also pause at random, for longer with each such term (`Candidacy`). A longer election timeout would have slowed every failover, and only moved the limit.

The first attempt passed its test and failed the tester's script: told to stand at once, Ratis skips the pre-vote in every later round too. Such a round is now refused, and the test stands in that way.

**Test.** `SlowVoteTest`.

**Cost.** None for the first two terms of an election. After three, a leader may come up to 16 s later.
