# Strata missed groups, and needless ones lost hits

**Found by** an independent tester (a model), with four scripts on real processes.

**How it showed.** Null variants that are private to a group reached 5e-8: in a wide laboratory that had the table's first row, in a wide group of 100 among 200,000, and in a component's cluster with two wild values. And three carriers at 25 standard deviations got 1e-5 for 2e-14, beside two idle covariates.

**Cause.** One tree of 15 strata, cut by the residuals, had to serve every variant. A first level has no column to cut by, large groups used up the leaves, a measurement could not cut off under a twentieth, and cuts that chance explained closed in on a hit's carriers.

**Fix.** [Each genotype chooses its pools](../pools-by-genotype.md), beside strata from one model of the variance. The tree is gone. That entry has the cost.

**Test.** `CalibrationSweepTest`, seen failing for both the null level and the true hits.
