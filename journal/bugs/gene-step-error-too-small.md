# A set that many samples lack could have a wrong Z

Found by an independent model tester (`stats`).

**How it showed.** A case/control set that was called in one sex had a burden Z of 1.142 for 1.182. Made-up cohorts with a small batch or a heavy-tailed covariate were off by up to 17 times the stated accuracy.

**Cause.** The fit on a set's samples is one Newton step from that on all. Its error figure took the mean square of the moves in log odds. A few samples can move much further, and their error reaches every carrier through the covariates.

**Fix.** The figure starts from the farthest move M of any of the set's samples. No weight is off by more than e^M − 1 of itself, which bounds what is left of the covariates' score, and so the errors of U and V.

**Test.** `GeneSubsetTest`. **Cost.** Sets that many samples lack are refitted more often, once for each pattern of samples and phenotype. That was not timed.

**A second cause.** `Odds` cut log odds off at ±60, and a set's fit starts from those. Where a covariate gave some samples log odds of hundreds, even the refit's Z was off by 2.4 times the accuracy. It now holds the logarithm of the excess, from which the log odds come back.
