# Rows of means made a case/control phenotype linear

Found by an independent model tester (`clients1`).

**How it showed.** A sheet that ended with Mean and SD gave BETA 0.115 for 0.765.

**Cause.** Only the last row was looked at, for four words.

**Fix.** Once the maps have shown which rows have genotypes, a phenotype that passed for a measurement takes its kind from those rows (`MatchedTable`). Codes that the whole column has keep their meaning: with `--binary`, 0 must stay missing where no case has genotypes.

A first fix refused longer lists of labels. `Prevalence` still passed, and a sample named `SEM` was refused. Removing the lists [hid ids and row numbers](summary-row-hides-ids.md).

**Test.** `RowsWithoutGenotypesTest`, `SampleIdsTest.aSampleMayBeNamedLikeAStatistic`. **Cost.** A score that a summary row hides is refused only after the maps.
