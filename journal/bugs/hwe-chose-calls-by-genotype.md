# `--hwe` chose its calls by their genotype

**Found by** two independent testers (models).

**How it showed.** With `--dosage DS --hwe 1e-6`, 17 of 20 true hits among imputed variants got no row. A `.bed` with the pseudoautosomal region on X lost 10 of 10 sound SNPs. A sample without a phenotype that two batches had counted twice, once as `0/0`.

**Cause.** The test took only dosages within 0.1 of a whole call, which heterozygotes are least often. On X it left out homozygous men, as haploid, and kept heterozygous ones.

**Fix.** A kept piece now also holds GT beside dosages, as the few samples where it differs from the rounded dosage, and the heterozygous men. `Zygosities` counts from those. Where a file has itself chosen by genotype, a variant fails only if it would whatever is left unsaid. Otherwise it keeps its row and is counted:

- A sample with a dosage and no GT may have any genotype. That is PLINK's form, in `.pgen` and in its exports.
- Files without GT count only if all of their dosages at that variant are nearly whole.
- A VCF doesn't say who the men are. One that PLINK exported has haploid calls at the ends of X too, so such a variant also stays if it passes with every call taken as diploid.

**What failed.** Rounding dosages gave P = 1e-42 for a sound variant. The last rule would also keep most variants at which every woman is heterozygous, so it needs some diploid homozygote. An exported VCF of men alone has none, and is [judged by its position](hwe-at-the-ends-of-x-in-men.md).

**Test.** The five tests of `QualityTest` from `hweJudgesDosagesByTheirCalls` on.

**Cost.** The first scan decodes its files again. A piece with GT and dosages grows by four bytes and its exceptions. With `--hwe`, reducers read each piece twice. Imputed BGEN variants are no longer filtered.
