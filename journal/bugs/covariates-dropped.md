# Covariates were dropped that weren't redundant

**Found by** an independent model tester (`answers`, `inputs`), and the project's own review.

**How it showed.** A 0/1 covariate that was 999999 in a batch without the variant was left out, and null variants reached P = 10⁻¹⁵. Children lost AGE².
A genotype equal to a site without cases got a BETA where NA is right. Nearly perfect fits lost digits or became NA. Some extreme values failed the job midway.

**Cause.** A row's sums are differences of sums over the whole cohort, and every threshold was a share of that cohort's. Sums can't tell a small pivot from none.
For case/control, a monomorphic genotype was judged under the weights.

**Fix.** A linear row uses its sums only if a worst-case bound on their rounding is within 10⁻⁶, and if their rank equals that of a set which holds the row's samples.
Any other row is fitted from the table's values for its own samples, by Gram-Schmidt (`RawRegression`). Those fits judge redundancy and NA. The refusal of extreme values is gone.

**Tests.** `LinearRowsTest`, from `anExtremeCovariateOfAnUncalledSampleIsAdjustedFor` on, and `CaseControlRowsTest.aGenotypeThatIsASiteWithoutCasesIsMonomorphic`.

**Cost.** Such a row takes a pass over its samples for each pair of covariates. That includes rows on Y with sex as a covariate.
