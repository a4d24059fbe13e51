# Gene tests

## The problem

20,000 genes × 1,000 phenotypes is 2 × 10⁷ pairs. With 500,000 samples, any step that visits every sample for a pair costs 10 ms or more, and a logistic fit half a second.
A gene has about 15,000 carriers, and some 60 columns in each of several rows. So a pair must cost a pass over the carriers and no more, and nothing may be repeated on each machine that one could do for all.

All figures are from `bench/gene-cohort`: 500,000 samples, 20 covariates, 200 genes with 93,731 variants, two masks and three bins.
The machine was overloaded three to ten times, so only CPU times are given, and they are high.

## The design

| Question | Chosen | Other options |
|---|---|---|
| Each column's P | Sums of its own, over carriers | The scan's kernel, with each column as a made-up variant. It can't hold a sum of over two copies, gives no covariances, and at 50 µs for each of 90 columns it would cost 4.5 ms a pair. Not built |
| Sharing among rows | Carriers are grouped by a hash of their genotypes. One pass sums each group, and every burden, merged column and overlap is made from the groups. Equal columns and equal rows are tested once | A pass for each column: about three for each row. Not built |
| The fit on a set's samples | The sums of the uncovered samples are taken from the whole fit's. That is exact for a linear phenotype, and one Newton step for a disease. Each column has an error figure for that step, and past half of Z's accuracy the disease is refitted. Fits are cached by a digest of the uncovered samples | A refit for each pair: 0.5 s, or 2,800 core-hours |
| Tails and Firth's fit | A term for each carrier, and the others as one normal term. The error figure bounds the others' higher cumulants. Firth's fit moves along the adjusted genotype, and one more step shows what the covariates would do | All samples, which is the fallback |
| SKAT's eigenvalues | Only within clusters of correlated columns. The entries between clusters change log P in the second order, and clusters grow until that figure is small. EJML decomposes each | The whole matrix: 4m³/3 flops, or by arithmetic 10 s for each of titin's larger rows and phenotypes. Not built |
| SKAT's tail | The trapezoid rule on a hyperbola through the saddle, with about 20 points. One complex product takes the place of a logarithm for each eigenvalue | A straight ray needs about 140 points |
| `FILLED` | Each sample's missing calls are counted in bit planes, so a phenotype costs a few popcounts a word, and phenotypes with the same samples share them | Holding the missing calls: 600 MB for titin |

## What each change gained

- **Fitting once.** At first every machine fitted every phenotype, as the scan does. That was 40% of the CPU of 100 phenotypes on three workers, and with predictions each machine would have done it for 23 contigs.
  Now the first stage's reducers share the fits out, and the second stage fetches them and reads no table. Fits fell to 17% of the CPU, and no longer grow with the workers.
- **Vectors for Σwx,** in chunks that stay in the nearest cache: from 19% of the samples of a profile to 10%.
- **Memory for the fits.** A reducer fitted as many phenotypes at once as the machine has cores, and so did its neighbours. Workers of 2 GiB ran out of heap and retried, for 313 and 468 s of CPU in place of 141 and 169. Each now keeps to its task's share.
- **A wrong guess.** The covariates of a gene's carriers are copied side by side, in a window. For a gene of 30,191 variants and 471,000 carriers, each tail moved that window for every group, which took 61% of the time.
  Tails now read rows outside the window from the design, with the same bits.

## Against REGENIE 4.1

One thread, `--vc-tests skat,acatv`, and approximate Firth. It runs SKAT and ACAT-V for one bin, and Roost for all. Costs for a gene are the difference between 1 and 25 genes.

| CPU | REGENIE | Roost |
|---|---|---|
| Each gene, 8 linear phenotypes | 2.3 s | |
| Each gene, 8 diseases | 3.3 s | |
| 200 genes, 8 linear phenotypes | 465 s, by arithmetic | 39 and 54 s from kept genotypes; 117 s on a first night with cold workers |
| 200 genes, 8 diseases | 690 s, by arithmetic | 45 and 46 s from kept genotypes |

In the one gene that was compared, a linear burden's BETA had the same six digits in both, and SKAT's log₁₀ P was −21.26 against −21.23, and −2.801 against −2.803.
ACAT-V differed by up to 0.003.

Roost's times are those of all processes of three workers, and include reading the tables. With one phenotype REGENIE took 62 s for 25 genes, and Roost 33 to 64 s for 200.

## The whole phenome, by arithmetic

With 100 phenotypes and workers of only 2 GiB, 200 genes took 141 and 169 s of CPU, and 50 genes 69 and 87 s. That is 5 ms a pair, with each gene's own costs shared among only 100 phenotypes, and 45 to 60 s that don't depend on the genes.
So 2 × 10⁷ pairs take 28 core-hours. Predictions add 23 fits of about 0.3 s for each disease, or 1.5 core-hours. In 500 reduces that is about four minutes, beside the first stage's pass over what is kept.

Scaling from 3 to 12 workers was not measured, since the machine had no idle cores. The only work that grows with the workers is reading the table and the three files, and compiling.

## What is left

- **Many small batches that list only their own variants.** In the `genomes` shape with sets of 3 and 25 variants, nearly every set lacks other batches, and a pair costs 17 ms: that is 94 core-hours for the whole phenome.
  Sums for each batch, as the scan keeps, would make it a subtraction. They take 2.5 kB for each batch and phenotype, so they would go in the models' files.
- **Each machine reads the table and the three files** in the first stage. Eight million variants with their annotations take 15 to 20 s of CPU, a third of it cache misses in the index.
- **`--region` reads all that is kept,** since a set's variants may lie anywhere. If all names are places, a stage before could find their range.
- **A set is one task's work for all phenotypes.** Titin takes up to 1 s a phenotype.
