# A covariate that was added to a model's gave false hits

**Found by** an independent tester (a model), on real processes.

**How it showed.** Waist was fitted with age and sex, and the scan added BMI. 21 to 27 of 2,000 null variants reached 5e-8, down to 1e-30. Now the least P is 1.4e-4, as without the model. Gene tests had it too, and so did a covariate that was replaced under its old name.

**Cause.** The offset held BMI's polygenic score, so BMI's slope came out too small, and its other loci took up the rest.

**Fix.** The scan [finds such covariates, and bounds what they pass to each row](../added-covariates.md). That entry has the cost.

**Test.** `ModelSweepTest`, seen failing for variants, genes and the replaced column.
