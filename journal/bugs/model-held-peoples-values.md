# A model showed people's diagnoses and covariates to its readers

Found by the project's own review. No release had `table.bin`.

**How it showed.** `table.bin` held up to about 3,000 named samples' values of each column. They outlasted a purge of the table. `design.bin` also held one sample's exact covariates, as it does in `3ae707c4`.

**Was it new exposure?** Yes. The rest of a model is names, predictions from the other folds' phenotypes, and weights. To learn a person's phenotype from those takes her genotypes.

**Fix.** `GroupSums` keeps [noisy sums over groups of ten](../model-fits-table.md), and `Recipe` measures from the mean. A sum correlates with one member's normal value by 1/√13 = 0.28. The noise is seeded by the column and all covariates, so runs agree, but subtracting the other nine still leaves it. The sums remain data derived from everyone, as the weights are.

**What can't be had.** The same detection in a small remnant. To tell a column from its negative at four standard errors in any 49 rows, as the old test demanded, what is stored must correlate with each person's value by about 4/√49 = 0.57. Hashes are no way round, since a diagnosis has two values to try. So the test's cases with 7/16 and 1/16 of 780 samples are now a known bug, and `GroupSumsTest` has the same shares of 80,000.

**What failed.** Adding the tolerance to the doubt missed a factor of 1.4 in 780 samples. The larger of the two now counts. A tester (a model) then showed that a small level could be renamed unnoticed, since a constant column has no slope. Levels are now judged by their means too.

**Tests.** `ChangedTableTest.aModelHoldsNobodysCovariates`, `GroupSumsTest`.
