# One variant got two rows of half the samples, or two variants one row

Found by independent model testers of the release.

**How it showed.** Two PLINK batches with other major alleles gave A>G and G>A. A batch with contig 25 stayed apart from another's X. Two arrays' unplaced probes at POS 0 were pooled. An imputed batch's `1:100:A:G` displaced the rsID.

**Cause.** Each was a gap in the rule for a variant's identity.

**Fix.** Opposite SNPs that both have `PR` are joined, with their records without ALT. 25 and XY have the key of X. At POS 0 each ID is joined by itself. An ID with an rsID is preferred.

**Test.** `PlinkBatchesTest`, `VariantIdentityTest`, and the cases `two-plink-batches-with-other-major-alleles`, `par-as-xy-in-one-batch` and `unplaced-probes-pooled`. **Cost.** POS 0 goes through a file in the reducer's work folder, since its genotypes are now all needed.
