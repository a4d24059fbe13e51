# A row of means hid ids and row numbers

Found by an independent model tester (`scan4`). It came with the fix for [summary rows](summary-rows-make-linear.md).

**How it showed.** With a last row `mean`, pandas' row numbers passed for ids, and a true BETA of 1 read -0.16. A second column of ids became a covariate, and P = 7e-15 became 0.10.

**Cause.** Those checks asked that every row fit, and relied on a refusal of summary rows that had been removed.

**Fix.** They are made again on the rows that have genotypes, so no label matters (`Doubts`). A row with a usual label such as `Total` is an error again, unless it has genotypes.

**Test.** `RowsWithoutGenotypesTest`, `ChoiceTest.aSummaryRowMakesNoCovariateOfIds`, `TableTextTest.refusesASummaryRowUnlessItHasGenotypes`. **Cost.** These errors come after the maps. A sample named `Total` that has no genotypes must be removed.
