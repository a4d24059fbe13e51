# A gene test fitted rounding as a covariate

**Found by** an independent tester, against a numpy oracle.

**How it showed.** With `AGE,SEX` as covariates and a set at which one sex has no call, a disease's burden had Z = 0.47 for −0.45. Sets that a batch lacks could show it too, and all three tests were wrong.

**Cause.** The second stage had only the design, whose columns are made orthogonal and rounded, and took it for the table's values.
Among one sex, that column for `SEX` is a tiny multiple of `AGE`. Its rounding was more than 10⁻⁹ of that, so a set's own fit kept it, and the coefficients that carriers were then given had lost it.

**Fix.** The first stage hands on the table's values, and the second makes the same design from them.

**Test.** `GeneStatisticsTest.roundingIsNoCovariateOfASetThatOneSexLacks`.

**Cost.** The second stage holds the covariates twice, in the room that the table takes in other scans.
