# An added covariate lost true hits at its own loci

**Found by** an independent tester (a model), on real processes.

**How it showed.** Waist was fitted with age, and the scan added BMI. Eight of BMI's loci also lowered waist directly. Without the model all were hits. With it 6 or 7 were lost, and BETA was halved.

**Cause.** The guard against the leak moved T only towards 0, and never mended BETA. For a common disease its bound was also too small.

**Fix.** T and BETA [move both ways at a heritable covariate's loci](../added-covariates.md#true-hits-at-the-covariates-own-loci). That entry has the cost.

**Test.** `ModelSweepTest.bmisOwnLociKeepTheirHitsAndTheirEffects`, seen failing in all four studies. Another test holds the inflation in large families, which the fix's first form raised.

## Three covariates that it missed

An independent tester (a model) showed two with `added-covariate-not-heritable-loses-hits`: one with a major locus, and one that explains little of the predictions. The third, BMI beside added ancestry, was a known issue. Hits of 1e-13 became 1e-4.

**Cause.** A covariate had to prove that it is heritable, alone and by two halves of the genome.

**Fix.** It is [heritable unless it shows as ancestry](../added-covariates.md#true-hits-at-the-covariates-own-loci), with the ancestry allowed for first. The script's log₁₀ P values are now within 0.1 of the plain scan's, also with `--weak`.

**Cost.** More phenotypes pay one product with the offsets for each small row. Preparing a phenotype with added covariates holds about 50 bytes a sample, and four for each such covariate.

**Tests.** `ModelSweepTest.soTheyDoIfAncestryIsAddedToo` and `soDoTheMinorLociOfACovariateWithAMajorOne`, which were known bugs. They passed six more seeds each.
