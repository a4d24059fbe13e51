# A PLINK insertion was turned into a deletion

Found by an independent model tester (`clients3`).

**How it showed.** A batch's A>AT became a repeat of its own AT>A, which blanked that row. And beside `AT .` it became AT>A, with P = 1e-15 for 0.24.

**Cause.** An indel turned round is another sound variant, and `Joining` took too little for proof of a swap.

**Fix.** An indel stays if its batch lists the opposite too. A record without ALT vouches for no indel, since its REF fits both.

**Test.** `VariantIdentityTest.anInsertionIsNotTheDeletionThatItsBatchHasToo` and `aRecordWithNoAltTurnsNoIndelRound`. **Cost.** Such records keep rows of their own.
