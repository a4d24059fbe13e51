# A small ancestry's own variants got a wrong Z and SE

**Found by** an independent model tester.

**How it showed.** Variants were common in an ancestry of 2.5% and absent elsewhere, and one to five of that ancestry's cases had no call. Z was −0.723 for −0.761, and SE 5.5% too small.
Of 500 such rows, 15 missed the accuracy in `82908b40`, by up to 1.4 times. Once the errors of U and V [could cancel](../disease-lanes.md), 68 did, by up to 1.7 times.

**Cause.** The [second step](../first-step.md) takes what the covariates explain from V, with a matrix that has the disease's weights. Its figure allowed half of the longest move d for that, as if the moves went both ways.
Here a whole ancestry moves together, and the covariates explain most of the variant. That part then changes by the factor eᵈ.

**Fix.** No weight falls by more than that factor, so the figure is now the explained part times eᵈ/(1 − λ) − 1. The guess that precedes the carriers' sums uses the same.
None of the 500 rows misses now, and the worst uses 0.80 of the accuracy. The longest move is still that of the carriers and the draw's members, not of all samples.

**Test.** `FirstStepTest.commonAllelesOfASmallAncestryWithAFewCasesUncalled`. Without the fix, 9 of its 60 rows fail.

**Cost.** In `RowBench real 32 0 night:1500`, 477 rows of 48,000 go to the second tier, for 475.
Three runs side by side took 64 to 69 CPU µs a row, for 60 to 77, on a crowded machine. So the cost is within the noise.

**The same mistake elsewhere.** The first step allows for the weights' change through its curvature. The tails' products with H⁻¹ also have the disease's weights, but their figures count half of each product as error.
250 random designs with one small ancestry held 25,000 variants to the full fits, with calls missing by status, dosages and absent batches. None missed, and the worst row of this tier used 0.79 of the accuracy.

**Left unproved.** Where the errors of U and V cancel, V's is taken to be that of Σwg². If the covariates explain most of a variant, it is smaller, and less cancels.
That is as if d were longer by the fit's error. 100 of those designs aimed at it, with private variants and a negative Z, and found no miss. Crediting only the share V/Σwg² would close it for an ancestry that moves together.
