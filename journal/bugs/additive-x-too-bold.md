# Additive rows on X were too bold without a covariate for the sex

**Found by** an independent tester (a model), as a lead that it saw once.

**How it showed.** For a trait that spreads three times as much in men, null rows reached 0.001 4.7 times too often. A disease that mostly men have does the same.

**Cause.** Men have twice the say in such a score, and only a covariate could mark a group.

**Fix.** [The haploid calls mark it](../sex-and-ploidy.md#additive-rows-without-a-covariate-for-the-sex).

**Cost.** Without a covariate named `SEX`, one row in 20 on X takes a pass over the residuals. If the sexes' spreads differ, rows under 0.001 are fitted again.

**Test.** `CodingsOnXTest.soDoAdditiveOnes`. Of 3,000 null rows, 71 to 105 reached 0.01 in its three designs, and now fewer than 45 do.
