# METAL would not pool a SNP whose REF differed between cohorts

**Found by** an independent reader of METAL's source (a model). METAL itself was not run.

**How it showed.** Two `.bed` cohorts with other commoner alleles were exported with the markers `1:100:A:G` and `1:100:G:A`. METAL matches markers as text, and only then aligns alleles.

**Cause.** The marker took REF for the same in every cohort.

**Fix.** A SNP's marker has its alleles in alphabetical order. Doing so only for provisional cohorts would have kept those from pooling with sequenced ones. Indels stay as they are, since an insertion and its opposite deletion are two variants.

**Test.** `TableExportTest.metalGetsOneMarkerForASnpWhicheverAlleleIsRef`.

**Cost.** Half of the SNPs' markers change, so earlier exports must be made again before they are pooled with new ones.
