# Recessive rows on X ignored the sexes' spreads

**Found by** an independent tester (a model), on real processes.

**How it showed.** A hormone spread more in men, and no covariate gave the sex. Null recessive rows on X reached 0.001 about 25 times too often.

**Cause.** Such a row [is fitted again with the sex](recessive-on-x-finds-the-sex.md), but its tail came from the phenotype's strata and covariates, which lack the sex. Nearly all of a rare allele's homozygotes are men.

**Fix.** A row with |T| ≥ 1.95 gets a `Shape` of its own, from its own residuals, with the sex as one more covariate. Haploid calls show the sex only variant by variant, so the phenotype's can't have it.

**Test.** `CodingsOnXTest.nullRowsKeepTheirLevelIfATraitSpreadsMoreInMen`, seen failing with 93 of 600 rows at 0.05.

**Cost.** Judging a phenotype takes 0.1 to 0.2 s at 500,000 samples, and one such row in 20 now does that, beside the 0.2 s of each one's fit. That is by arithmetic. Other rows pay nothing.
