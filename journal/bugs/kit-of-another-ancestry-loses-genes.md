# A kit of another ancestry lost true genes

**Found by** an independent tester (a model): `kit-of-another-ancestry-loses-genes`. [Filling gaps given the covariates](../gaps-given-covariates.md) had caused it, and it was never released.

**How it showed.** A quarter of a merged file was another ancestry, whose kit lacked most sites, and which PC1 set apart. True burdens kept as little as 0.36 of their log P.

**Cause.** The chance slope on PC1 among the calls was drawn out to that ancestry, so a gap stood for many times the frequency. The kit's level takes that out of the score. But the allowance for the called samples' spread summed those means over the gaps, and inflated V.

**What failed.** I first let each gap count as a hundredth of a call that has the mean. The script passed, but one gene of the new test kept only 0.77: by arithmetic the means' noise was still as large as the frequency. A stronger pull would leave an ancestry's true mean in the score.

**Fix.** The means stay. `CalledSpread` takes the part of the spread that the covariates explain from the carriers themselves, which the normal equations allow, and the smaller of the two sums counts. So V never grows by this change. Where the old sum is too small, a covariate marks the spread, which the tails allow for.

**Test.** `SubgroupGapsTest.aComponentDoesAsWellAsTheAncestryOfAKitThatLacksSites`.

**Cost.** Two more passes over the covariates in a linear fit of a set's own, which was not timed.
