# A filtered data frame's index was taken for the ids

Found by an independent model tester (`clients1`).

**How it showed.** Numbered samples got a neighbour's phenotype.

**Cause.** Row numbers were known only by counting up without a gap.

**Fix.** Whole numbers in a first column with no name, or one that R or pandas gives, are refused in any order.

**Test.** `TableTextTest.refusesABadShape`. **Cost.** Numeric ids in such a column need the heading IID.
