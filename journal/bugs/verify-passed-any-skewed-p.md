# `roost verify` passed nearly any P of a SKEWED row

**Found by** a review of the checks (by a model).

**Cause.** It asked only that P lie between Student's and its square root. So it also refused a right row of a few wild carriers.

**Fix.** `SkewedRange` works out the tail of the row's score with residuals drawn from all of its samples, with code of its own. The row must be within 0.3 plus 6% of that in log₁₀ P, for a score that is 1% larger or 8% smaller.

**What is left.** It has no upper bound for up to 64 carriers who gather in a range of a covariate, since the scan may have given them a smaller pool. It doesn't ask whether an unmarked row should have been marked.

**Test.** `ScanCheckerTest.aSkewedRowMustHaveThePOfADraw` holds the range to two chances that can be counted. The old code has no such range to fail it with.

**Cost.** A transform for each SKEWED row that is refitted. The scan is unchanged.

## A spread that grows with the mean

That range refused right rows of every sixth `--diverse` phenotype, and for a while any raised P passed there. The checker now also draws from residuals that it scales by their regression on the fitted value. It allows a fifth of the score either way. Up to 64 carriers' score may count a third less, and the wildest of them may lie in a stratum of 20. Each of those two allowances followed one right row that was refused, among about 1,500 `SKEWED` rows of five generated cohorts. `ScanCheckerTest.soMustOneWhoseSpreadGrowsWithItsMean` holds that to a normal tail.

Real scans also showed a right row that the first range refused, whose 76 carriers gather in one ancestry. Such rows get that fifth too, which is looser than the 8% before.
