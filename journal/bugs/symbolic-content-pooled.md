# Symbolic alleles with other contents became one row

Found by the project's own review.

**How it showed.** Alleles that differed only in INSLEN or RUC were pooled across batches, and NA as repeats within a file.

**Cause.** Only END and SVLEN told them apart.

**Fix.** INSLEN, the repeats' unit and size, and a `<CNV>`'s CN are part of the identity (`Repeats`). A list that RN doesn't share out among the ALTs is an error.

**Test.** `VariantIdentityTest.symbolicAllelesDifferByWhatTheyHold` and `eachAltHasItsShareOfTheRepeats`. **Cost.** A byte for each record with longer alleles. Batches that describe one allele by different keys stay apart, and are counted as absent.
