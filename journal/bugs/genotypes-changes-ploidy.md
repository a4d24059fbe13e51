# `roost genotypes` changed men's ploidy

Found by an independent tester (a model): `pgen-makes-men-haploid-in-the-par` and `vcf-makes-imputed-men-heterozygous`.

**How it showed.** PLINK counted 76 heterozygotes and 82 missing calls in the pseudoautosomal region, for 158 and none. In a VCF, a man's `1:0.535` became `0/1:1.07`.

**Cause.** The `.pvar` had the scan's name, X. The VCF's writer rounded the doubled dosage, and wrote every call of 1 as diploid. Also, a `.psam` didn't mark men whom only their haploid calls show.

**Fix.** A `.pvar` has [PAR1 and PAR2](../who-is-who.md#ploidy-in-a-pgen), and the `.psam` marks those men. A haploid dosage is rounded on its own scale.

**Cost.** For a `.pgen`, X is decoded twice.

**Tests.** `WrittenPloidyTest`, `CohortPloidyTest`.
