# Without covariates, Z² was not quite the trend test's

**Found by** `PublicDataTest.matchesTheTrendTestOfPlink1`, before any release had [the draws](../case-control-tiers.md).

**How it showed.** Z² was 4.4775 where PLINK 1.9 gives 4.472. The specification says that without covariates it is Cochran-Armitage's.

**Cause.** Such rows took the same way as all others: the uncalled samples' part of V came from a draw, and the fit stopped once Z was within 0.02 + 1%.

**Fix.** Where a disease has neither covariates nor offsets, U and V come from the row's counts. The draw still serves the tails' P and Firth's effect.

**Test.** `CaseControlRowsTest.withoutCovariatesZIsTheTrendTestsToItsLastDigits`.
