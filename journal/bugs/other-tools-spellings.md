# Three spellings of other tools were misread

Found by an independent model tester (`clients3`), by reading.

**How it showed.** PLINK's `0X`, `0Y` and `0M` were contigs of their own. `PR=0.3` in INFO could turn a record round. Row numbers headed `X.1` or `Unnamed: 0.1` were fitted as covariates.

**Cause.** Each rule knew only the commonest spelling.

**Fix.** A leading 0 is dropped before a letter too, only a bare `PR` is the flag, and those headings may be numbered.

**Test.** `VariantIdentityTest.plinksPaddedLettersAreTheSameContigs` and `aPrWithAValueIsNotPlinksFlag`, `ChoiceTest.rowNumbersOfATableThatWasSavedTwiceAreNoCovariates`. **Cost.** None known.
