# Another fit's weights passed for a model's own

Noted by an independent tester (a model), from the code.

**How it showed.** A `.weights` file that was copied in from another fit predicted the new samples, if it had as many variants and covariates.

**Cause.** Only its first bytes and its sizes were checked.

**Fix.** Each such file now ends with a checksum of `design.bin`, which holds the samples and the covariates' scaling. Earlier releases stop reading before it, and their files without it still open.

**What is left.** The file of a fit with the very same samples and covariates still passes, and so does any that an earlier release wrote. Don't mix the files of two models.

**Test.** `NewSamplesTest.refusesTheWeightsOfAFitWithOtherCovariates`, seen failing. **Cost.** One pass over the samples' names for each phenotype.

## What came later

Each file of weights now also ends with a digest of the predictions that its fit made, and a scan with new samples compares that with the model's. So the weights of a fit with the same samples and covariates are refused, as are another phenotype's. Earlier releases stop reading before it, and their files still pass.
`NewSamplesTest.refusesTheWeightsOfAFitThatDiffersOnlyInThePhenotype` was seen failing.
