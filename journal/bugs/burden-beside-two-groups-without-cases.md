# A burden's SE was off beside two groups without cases

An independent reviewer (a model) noted that [an earlier fix](burden-beside-a-group-without-cases.md) was only an estimate.

**How it showed.** One sex had no cases, and nor had a ward of 4 or 20 people. Of 32 such designs, 7 failed the test's limits. With a carrier in the ward, SE was 1.75 where the same calls as a variant gave 1.54.

**Cause.** The error figure took all samples without a chance of the disease as one group. Firth's fit gives each group half a case, so a member of the small one weighs far more.

**Fix.** The figure takes each carrier's leverage, which is at least its share of any group that the covariates mark.

**Test.** `GeneStatisticsTest.alsoInASmallSuchGroupBesideALargeOne` keeps five of the designs. All 32 pass.

**Cost.** More such rows take the full fit. It was not timed.
