# Row numbers were fitted as a covariate

Found by an independent model tester (`inputs2`).

**How it showed.** In a table sorted by the phenotype, a first column `X` or `index` took the effect away.

**Cause.** Only nameless columns were left out.

**Failed attempts.** Three rules tried to know row numbers by their values: they never repeat; they lie too close for measurements (for R's `merge`, which moves the ids to the front);
they mostly count on by one (for stacked tables, found by `clients6`). An independent model tester (`runners7`) defeated them with `1.0`, R's `10.1`, a shuffle after stacking, and one row without genotypes.
It also found that the check among rows with genotypes ran only for two tables, so one table as both `--pheno` and `--covar` gave P = 0.01 for 2e-9.

**Fix.** The heading decides (`RowNumbers`). Under one that R or pandas gives, a column with any whole number is never a default covariate: it is left out if it plainly numbers the rows, and is otherwise an error.
The guesses are deleted. A second column of ids is checked with one table as with two. The summary names the covariates.

**Test.** `ChoiceTest.rowNumbersAreKnownByTheirHeadingInAnyPattern` and those beside it, `RowsWithoutGenotypesTest.aSummaryMakesNoCovariateOfNumbersInTheOnlyTable`, `FileRulesTest.theSummaryNamesTheCovariates`.

**Cost.** A true covariate named `X`, `row` or `index` needs `--covar-name`, and so does a table with row numbers after the ids, which `--all-phenotypes` now tests under their heading. Row numbers under a heading of the user's own are fitted.
