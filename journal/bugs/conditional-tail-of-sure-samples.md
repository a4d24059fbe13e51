# A conditional tail of 1e-5730

**Found by** `DrawnStudiesTest` at seed 509, which has 31 cases, 250 levels and about 120 batches across them.

**How it showed.** A null burden with a Z of 2.1 got a P of 1e-5730. A guard then replaced impossible tails, and smaller errors passed it. With one far covariate, a P of 1.8e-4 came out as 1.0e-4, and one of 2.8e-5 as 5.4e-5.

**Cause.** The covariates nearly separated the outcomes. Samples whose outcome is sure have no weight, so the fit of g to the covariates ran free there, and g̃ reached 1e8. Their tiny chances took over the cumulant function at a tilt of 6e-5, where its curvature was a million times V. Barndorff-Nielsen's formula takes the tilted sum to be normal, and its correction made a deviate of 0.01 into 162.

The suspects were innocent. `Exponential` never gives 0, and a first sample overwrites the stale `means`.

**Fix.** The tail [holds g̃ within reach of the score](../small-levels.md#terms-beyond-reach). The guard is gone.

**Test.** `ConditionalFitTest.aSetThatACovariateSeparatesChangesNoTail`, seen failing with the guard. **Cost.** One more pass over the samples for a row that takes dozens.
