# One account of sex and ploidy

**Problem.** Four wrong answers on X and Y had one cause. The PLINK reader marked men, the BGEN reader didn't, `--hwe` took every unmarked call for a woman's, and `--min-info` and `--max-missing` knew of no sex at all.

| Option | Verdict |
|---|---|
| Mark men in every reader, and add women to the pieces | A batch that lacks a variant on Y has no piece, yet its women mustn't count as missing. A VCF could not use its batch's `.fam` |
| Take sex from the table | Its column may be 0/1 or 1/2, either way round. Reversed, `--hwe` would test the men and drop all of X |
| Put the sexes in the header, and decide in the reducers | Chosen |

A header's digest now covers its sexes, and the gatherer passes them on with the ids. `CohortSexes` fills in a file's unknown sexes from the other files, where those agree. A piece says only what its file writes: the haploid calls, and whether the contig is named XY. `Ploidies` joins that with the variant's `Zone`, and MAC, genes, `--hwe`, `--min-info` and `--max-missing` all ask it. `WomenOnY` rewrites a piece that has a woman's call. The readers' own marking and the pieces' set of heterozygous men are gone. By arithmetic, that saves up to 62 KB for each variant on X in PLINK's formats, at 500,000 samples. No speed was measured.

**The pseudoautosomal regions** depend on the build, which a `.bim` or a BGEN doesn't state. Taking the union of four builds would make men diploid at MECP2, G6PD and F8 in GRCh38. Taking the intersection would make them haploid in all of GRCh37's second region. So where builds differ, each variant's men decide: they have two copies if most carriers of the rarer allele are heterozygous. That choice depends on genotypes, so `--hwe` doesn't use it, and counts only women there. Poorly imputed men should count once there, but a tester (a model) found them counted twice in MAC at 4 of 30 variants: one man within 0.02 of a copy won the vote if nobody was above 1.5. Now, where more men are vague than surely heterozygous, the women are the yardstick. Doubling a haploid dosage doubles its variance over its mean, so men whose ratio is over √2 times the women's count once. Counting each vague man against two copies was weighed and not built, since it would also halve truly diploid men of middling quality. Without women who carry the allele, the vote stands.

**`--hwe` on X** counts marked women, and the diploid calls of a record whose haploid calls show the men. One stray haploid call would otherwise make every diploid man a woman, so it takes one in 20. A merged file in which only some men are haploid can still lose variants.

**A changed rule.** A marked man's heterozygous call was one copy of two, and is now half of one. His dosages are halved in the same way.

**Measured.** `CohortPloidyTest` compares OBS_CT, MAC, BETA and four filters with a plain count, over random batches of five formats. It passed 400 seeds.

**Limit.** Where men are written as diploid and nothing marks them, they count twice in MAC and `--min-info` is too lenient. Where nothing marks women, `--max-missing` counts them on Y.

## Additive rows without a covariate for the sex

A man's 0 or 2 varies twice as much as a woman's copies. If men also spread more, the score's variance is too small: by 1.27 times for half men with three times the deviation. [Null rows then reached 0.001 over four times too often](bugs/additive-x-too-bold.md). The specification adds no covariate there, so BETA and T stay, and only P may grow.

| Option | Verdict |
|---|---|
| The sex as a feature of every phenotype's strata | It would change the autosomes' rows too, and haploid calls show the sex only on X |
| Strata by sex, found once for a block | A row would depend on the others of its block |
| A fit with the sex for every row of 1.95 or more | By arithmetic, X would take a hundred times as long |
| **Scale the deviate by the two sexes' spreads, and fit with the sex only under 0.001** | Chosen, in `SpreadOnX`. The spreads must differ by 4.5 standard errors |

Gene tests on X have the same fault and no guard, which `CodingsOnXTest.soDoGenes` shows as a known bug. A set's members would each have to carry who is haploid through the shuffle, at 62 kB a variant for 500,000 samples. That was not built.
