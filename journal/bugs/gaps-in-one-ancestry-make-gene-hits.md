# Gaps in one ancestry made gene hits

**Found by** an independent tester (a model): `gaps-in-one-ancestry-false-genes`.

**How it showed.** The genes' variants belonged to a small ancestry, which was a covariate. Some of its people lacked calls, and differed in the phenotype. Then 9 to 19 of 40 null burdens reached 0.001.

**Cause.** A gap stood for the mean of the whole batch. In an ancestry of 2% that is a fiftieth of what is lacking, so the row got no fit of its own, or one with the same low mean.

**Fix.** A gap stands for [what the calls predict from the covariates](../gaps-given-covariates.md), in every sample. In both forms of the script, 0 of 40 burdens now reach 0.01, for the trait and for the disease.

**Tests.** `DrawnStudiesTest.gapsInTheVariantsOfOneAncestry` and `studiesWithTwoAncestries`. **Cost.** See the design.
