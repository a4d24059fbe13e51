# New samples took the mean at an indel that their batch had turned round

**Wrong answer.** PLINK calls the commoner allele REF, so one `.bed` may have `A>AC` where another has `AC>A`. With no true REF in any batch, the scan keeps those apart, since an insertion and a deletion can share a position.
`--model` then found no calls for its variant in the new batch. Those samples' predictions took the mean there, and nothing said so.

**Fix.** The model knows more than a second batch does: it has the variant's frequency. `NewCalls` takes the opposite indel for the model's if its REF has that frequency, within four standard errors, and no ID names another variant.
It never does so where a batch lists both, or both are there with true REF alleles. Other opposites are counted, with a warning. The summary also counts the model's variants that no new sample has, for whatever reason.

The frequency replaces an earlier sign, that the scan had turned some record round.

**Test.** `NewSamplesTest.aProvisionalIndelStandsInForItsOppositeIfItsFrequencyAndIdFit`, seen failing.
