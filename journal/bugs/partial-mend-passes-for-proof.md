# A standby could leave though a holder had read only part of a block

**Found by** the project's own review, as a lead. A unit test showed it; no cluster was seen to lose data.

**Cause.** A holder's first round goes by lengths, and mends only the ranges that are short or suspect. Any mend marked the whole block as verified, so the round that
[proves the copy](standby-leaves-on-lengths.md) skipped it. If the rest was bad on all three holders, the standby with the only good copy was let go.

**Fix.** A mend verifies a block only in a round that proves the copy, which covers every live range.

**Test.** `GroupStateTest.aMendOfPartOfABlockProvesNothingOfTheRest`. **Cost.** Such a block is read once more.
