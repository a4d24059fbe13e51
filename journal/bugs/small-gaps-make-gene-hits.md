# Small gaps made gene hits

**Found by** an independent tester (a model). The tiny batches were a known issue.

**How it showed.** A clinic that was rich in cases lacked 15% of its calls at random, and 21 to 23 of 40 null genes reached 2.5e-6. Two merged kits whose trait differed by 4.5 standard errors reached 0.001 10 to 33 times too often. For a disease, tiny batches of two kits reached 1e-18.

**Cause.** `Gaps` passed over a variant that lacked under 2% of its calls, and `KitAdjuster` over a gap where the phenotype differed by under five standard errors. Neither asked what the gaps did to the test.

**Fix.** [Gaps make levels](../gaps-make-levels.md), wherever they move a row. The tester's two scripts now pass: 0 of 40 genes under 0.01, and 0 of 600 burdens under 0.001.

**Test.** `DrawnStudiesTest`, and `GeneKitsTest.norForADisease`, which was a known bug. **Cost.** See the design.
