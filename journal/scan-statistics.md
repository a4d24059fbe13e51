# The scan's statistics, and checking them

## One elimination for every test
Covariates are made orthogonal once, on the table. A test depends only on their span, and Σxxᵀ is then near a multiple of the
identity at each variant, so one relative threshold finds singular matrices, and a birth year beside its square needs no care.
The score test is the same algebra with z and g scaled by √w, so it shares the sums, the shuffle format and the elimination.

The solver is 15 lines on a packed triangle rather than a library call, because it runs for each variant and phenotype and must not
allocate. Special functions come from Commons Numbers; only the t tail below 1e-280 is our own series. Tests compare with Commons Math
fits over the samples themselves, and with mpmath down to P = 1e-54289.

## Against PLINK 2
New random data: 900 samples in 3 batches, 559 variants on autosomes, X, Y, MT and a scaffold, with up to three ALTs, half calls,
haploid calls, a text covariate and age squared. PLINK 2.00a3.5 ran on the output of `bcftools norm` and `merge`.

- Hard calls matched in all 559 rows at the first try.
- Dosages matched in none. I had assumed that a GT of `.` says nothing about ploidy. PLINK 2 takes it as haploid and doubles the DS beside
  it (`.:0.4` is 0.8, but `./.:0.4` is 0.4). The scan now does the same.
- With such calls taken out of the data, 200 rows still differed; those that I looked at were later ALTs, where PLINK 2 had a call for every
  sample. The records had a DS of `.` for several ALTs, and bcftools 1.16 warned of an extreme value after splitting them. Written as `.,.`,
  all 559 rows match. I left the scan using GT there.

## Untidy tables
80 rewritten copies of a table and 22 of a VCF gave no silent misreading. Reading the messages suggested one that they did not cover:
a covariate written `12,5` in every row passed as text, with a level for each value. That is now an error, and the summary gives the
number of levels of each text covariate. Semicolons and title rows are refused with a message that shows the header.

A table of 500,000 rows and 20 covariates, with four records of 500,000 samples, ran in a 700 MB heap: 5 s for a linear phenotype and
10 s for case/control, in a new JVM on a busy machine.

## One copy of the covariates
Each phenotype had its own orthogonal basis over its own rows: 88 MB at 500,000 samples and 20 covariates, so 4.2 GB for 48 phenotypes.
But results must not depend on the job's other phenotypes, so a shared basis can't be made from their rows. It is made from all rows that
have every covariate, and a phenotype adds only its outcome, and its √w for the score test.

That basis is no longer orthogonal in a phenotype's own rows. It is singular if a covariate is constant there (sex, for a trait of women),
and nearly so under the weights of a site with no cases. Transforming each sum back was the other option, but it would not restore the
lost digits of Σzzᵀ. So each phenotype tests the shared basis on its own rows, and takes a copy if a pivot falls below 1e-3.

## A second check of the rules
Made by someone who had not written the scan: 24 random cohorts through a real cluster, against bcftools and plink2, 10,064 rows in all.
They mixed contig aliases, sample orders, 1 to 200 samples a batch, up to three ALTs, half, haploid and triploid calls, leading phase
marks, GT and DS at any place in FORMAT, dropped keys, CRLF, all three compressions and joins of them, three table separators, five ways
to write missing, 0 to 18 covariates, and phenotypes of one sex or of a narrow range of ages. No row differed. That was after the four
known gaps were closed. Case/control with covariates was in those jobs, but has no oracle there.

## Covariates with huge values
A variant's sums are its batches' less the uncalled samples', so a covariate counts as redundant once the called samples have under 1e-11 of its squares.
Among 2,000 samples, one value of 10⁷ standard deviations did that wherever its sample was uncalled, and in every case/control row, where it has no weight.
T was off by up to 20. At 10⁶ all rows were within the tolerances.

A basis for each such row would be right, but costs a pass over all samples. Refusing the table would also refuse scans that are right, such as those where the
sample has no genotypes. So the job fails only once a row leaves a column out. The limit of 1e8 also covers a variant that a thousandth of the samples have.
It asks for a gap in the values, so that a skewed covariate, such as a share of ancestry, passes.

## Three saddlepoint Ps that a tester doubted
An independent model tester (`clients6`) found three rows of nearly separated designs 1.8 to 3 times from its own saddlepoint. They were fitted again with 100 digits,
without the samples that a linear program shows to be separated. The scan was right, and above the share of a million simulated outcomes.

| Scan | 100 digits | Simulated | Tester | Its fault |
|---|---|---|---|---|
| 0.0403013 | 0.0403013 | 0.008 | 0.0136 | It sought no root past t = 8,192, and so lost the tail at 8,216 |
| 0.0446344 | 0.0446349 | 0.031 | 0.0826 | It left out samples of weight under 1e-11, which matter once they are tilted |
| 0.0366681 | 0.0366682 | 0.022 | 0.0648 | The same |

## The price of an SE that is safe to pool

Firth's own SE, which PLINK 2 prints, makes false hits of rare alleles when it is pooled. The wider SE costs power: with 100 copies in each cohort and an odds ratio of 4, it falls from 0.28 to 0.16.
The pooled BETA is also still too large, 1.62 for a true 1.39.
