# Testing BMI too took it out of another phenotype's covariates

Found by an independent model tester (`clients1`).

**How it showed.** P was 5e-56 for 0.26.

**Cause.** `Choice` removed the job's phenotypes from the default covariates of all of them.

**Fix.** With several phenotypes the overlap is refused, as it is with `--covar-name`. A lone phenotype is still not its own covariate, and the summary says so.

**Test.** `ChoiceTest.anotherPhenotypeNeverTakesACovariateAway`. **Cost.** Such scans need `--covar-name`.
