# A batch that lacked one ancestry's variants made gene hits

**Found by** a sweep of drawn studies, and a known issue since.

**How it showed.** One clinic's kit lacked half of the sites, and its people of one ancestry had higher values. Nearly all null genes of that ancestry's variants reached 0.05.

**Cause.** Each batch had an intercept, but all shared the covariates' slopes.

**Fix.** [Such a row must also pass a model with a slope for each batch](../gaps-given-covariates.md#slopes-that-differ-by-batch).

**Cost.** One pass over the samples for each covariate and phenotype, once in a scan with several batches. A phenotype whose slopes differ holds a second model, and its sets that reach 0.05 are tested twice.

**Test.** `DrawnStudiesTest.aBatchThatLacksTheVariantsOfOneAncestry`.
