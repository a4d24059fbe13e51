# A set list with tabs between its variants was refused

**Found by** an independent tester (a model).

**How it showed.** A list that REGENIE reads failed for its number of columns.

**Cause.** Only commas could part the variants.

**Fix.** White space does too. An annotation with a fourth column is still refused, and the message now says to leave out domains and weights.

**Test.** `NamesOfVariantsTest.aSetsVariantsMayHaveWhiteSpaceBetweenThem`.

**Cost.** None known; not measured.
