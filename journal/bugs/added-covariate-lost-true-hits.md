# An added covariate lost true hits at its own loci

**Found by** an independent tester (a model), on real processes.

**How it showed.** Waist was fitted with age, and the scan added BMI. Eight of BMI's loci also lowered waist directly. Without the model all were hits. With it 6 or 7 were lost, and BETA was halved.

**Cause.** The guard against the leak moved T only towards 0, and never mended BETA. For a common disease its bound was also too small.

**Fix.** T and BETA [move both ways at a heritable covariate's loci](../added-covariates.md#true-hits-at-the-covariates-own-loci). That entry has the cost.

**Test.** `ModelSweepTest.bmisOwnLociKeepTheirHitsAndTheirEffects`, seen failing in all four studies. Another test holds the inflation in large families, which the fix's first form raised.
