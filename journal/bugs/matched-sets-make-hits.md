# Matched sets made hits

**Found by** an independent tester (a model).

**How it showed.** With 900 matched pairs as a categorical covariate, λ was 2.3, and null variants reached 0.001 about 20 times too often. Gene tests in hundreds of batches of eight were known to be inflated by 1.4.

**Cause.** An intercept that is fitted to m samples takes an m-th of V, and inflates the other log odds. Single variants didn't allow for it, and gene tests only for the first, by one factor for all rows.

**Fix.** [Such rows are conditional](../small-levels.md) on each level's cases. The tester's script now has 10 of 1,500 rows under 0.01, and none under 0.001.

**Test.** `SmallLevelsTest`, `DrawnStudiesTest.smallLevels`. **Cost.** See the design.
