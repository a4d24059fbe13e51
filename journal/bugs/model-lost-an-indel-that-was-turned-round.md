# A model lost the indels that a new batch turned round

**Wrong answer.** A model that is fitted on PLINK's batches names each variant by their provisional REF. When a later batch has the true REF, the scan turns the older ones round.
`--model` followed that for SNPs only. At such an indel, new samples took the mean in place of their calls, and nothing counted it.

**Fix.** `NewCalls` lets any variant stand in for its opposite where the scan has turned a batch round to join it.

**Test.** `NewSamplesTest.anIndelKeepsItsWeightWhenANewBatchTurnsItRound`, seen failing.
