# GP that adds up to less than one gave too small a dosage

Found by an independent model tester (`inputs`).

**How it showed.** BETA was 0.56 for 0.81.

**Cause.** Neither the fast path nor the general one divided by the sum.

**Fix.** Both do. All zeros are a missing call, where they used to fall back to GT.

**Test.** `GenotypeRulesTest.dividesGpByItsSum` and `aGpOfZerosIsMissingWhateverGtSays`. **Cost.** None known.
