# Gaps, given the covariates

## The problem

Testers broke [the design for gaps](gaps-make-levels.md) from both sides. It did too little where variants [belong to one ancestry](bugs/gaps-in-one-ancestry-make-gene-hits.md), and too much where [gaps are harmless](bugs/random-gaps-lose-true-genes.md). Its levels had to keep a score's centre and its variance right at once, so they could not be made fewer.

## The design

The two jobs are now apart. **The centre** is kept by what a gap stands for: the regression of the variant on the covariates, among its batch's calls (`CalledMeans`). With one batch and a linear trait, that is nearly the score of the called samples alone, as in a single-variant test. It counts in all samples. **Levels and covariates** then only give each kit its variance, and are made only where they are worth their information.

The other options were weighed by reasoning, and not built.

| Question | Chosen | Other options |
|---|---|---|
| The mean | Each variant's own regression | A mean for each level misses an ancestry that components mark. One shape for the whole gene fails SKAT, since each variant has its own ancestry. Using the covariates only where they are significant halves the mean of 11 copies in half of the cohort |
| Solving it | Conjugate gradients in a basis of the batch, which pass only over the gaps | The normal equations cost the square of the covariates for each gap. One regression across the batches must also pass over all that lack the variant wholly |
| Few calls | A slight ridge. Where most calls are lacking, a fit needs five for each slope and two for each level. Short of that the levels are left out, and then the slopes | An exact fit to the two calls of a tiny batch's singleton leaves no information |
| Which patterns are levels | Those whose members together lack one sample's calls. A level takes about one sample's information, so it costs no more than its gaps have | A least size loses merged pairs. A test of each pattern has no power in pairs, or for 30 cases. No levels unless the gaps move the row: with 30 cases they often do by chance |
| What the gaps predict | Each column's slope, less what chance gives the luckiest of them. Its variance is the larger of the model's and the observed | Leaving each sample out of her own prediction gives her residual away within a kit |

**Wrong guesses.** The first form fell back to the plain mean below ten calls for each term. With 250 levels and a kit of half the samples, two of 40 drawn studies then failed, and in a copy of one, SKAT reached 0.001 about 400 times too often. That design is now a test.

My first sweep with ancestries drew the old designs and added an ancestry. The old code passed it, since few of those clinics had both gaps and a risk. It now draws such clinics, and the old code fails.

## What was measured

The testers' scripts pass, and `DrawnStudiesTest` held the level and found every true gene in these studies of 3,000 samples. Each cell is the largest share of null rows under 0.01 and under 0.001 among the four kinds of phenotype, as multiples of those.

| Studies | Rows of each kind | Burden | SKAT | ACAT-V |
|---|---|---|---|---|
| 60 with two ancestries, from seed 100 | 1,800 | 1.1, 0.6 | 0.7, 0.6 | 0.6, 0 |
| 52 of the earlier designs, from seed 100 | 4,600 | 1.0, 0.6 | 0.8, 1.5 | 0.7, 0.9 |
| 42 more, from seed 200 | 3,700 | 1.0, 1.1 | 1.0, 1.1 | 0.9, 1.1 |

The last two runs left out unmerged batches of up to 30 beside levels of up to 12, which are too slow. `GeneInvarianceTest` passed 40 seeds from 100.

**Cost.** CPU with 500,000 samples, 20 covariates, and genes of 330 variants that lack 0.2% of their calls at random. The old code ran once and the new one twice, on a busy machine, with four genes, or two for kits.

| | Before | Now |
|---|---|---|
| Random gaps: once for each gene | 0.08 s | 0.21 to 0.28 s |
| Random gaps: each phenotype, warm | 9 to 16 ms | 6 to 20 ms |
| Two merged kits: once for each gene | 0.6 s | 3.1 to 3.5 s |
| Two merged kits: each linear phenotype, warm | 1.6 s | 2.0 to 2.6 s |
| Two merged kits: each disease | 2.6 to 3.8 s | 2.7 to 4.8 s |

The first of those two runs came before the last change of the ridge. A column with its gaps touches most samples, so `LevelFit` now reads their covariates in the order of the slots. That alone took the linear pair from 3.3 to 2.0 s. With several batches that lack calls, their bases take as much memory again as the covariates. A kit's columns no longer share one list of gaps, unless there are no covariates.

## Slopes that differ by batch

A batch that lacks a variant wholly has no gaps, and had only an intercept. If the variant belongs to one ancestry whose phenotype differs between the batches more than the others', [null genes were hits](bugs/batch-lacks-one-ancestrys-variants.md). The fault is in the phenotype's model, so it is mended there, once: `BatchSlopes` tests each covariate, and the table's levels, for slopes that differ. It fits those that do by four deviates, as the offsets of a second model. A row that reaches 0.05, in a set that some batch partly lacks, takes that model's P if it is much larger.

| Option | Against it |
|---|---|
| The slopes in the only model. It was built first, and held the level | It moved all rows of such a phenotype off the stated formula. `GeneStatisticsTest` showed that, where dates among one batch's ages change its slope |
| Treat a whole batch's lack as gaps. Not built | A regression over all samples for every rare variant, and a fit of its own for most sets of a cohort with two kits |
| Slopes for every batch always. Not built | It moves the rows of sound batches off the stated formula |

A difference under the line leaves a bias of up to about five times the share of g̃'s length that lies along it. By arithmetic that share is 0.1 to 0.2 for a burden that 5% of an ancestry carry. A true hit that the bias hides stays hidden.

## Tiny batches that list what they carry

There, who has a call depends on the genotypes, and a listed variant's frequency is about one over the batch's size.

**Single variants** keep the specification's T and Z. If the phenotype clearly follows that share, and it can have moved a row, `TinyBatches` fits the row again with it and takes the larger P. Adding the covariate for all rows would change every row of such a cohort.

**A merged file** doesn't show its batches. But its gaps are true 0/0s, so the plain test of all of its samples is valid, where a kit's gaps need the other test. The larger P is valid in both cases. It is taken if over a quarter of a set's variants are called in under a quarter of the samples, with a copy for every 64 calls. Elsewhere it would lose the hits that a kit hides.

- **A first form** took half of the samples, and any row. It changed two null rows of `AccuracySweepTest`, whose variants only lacked many calls. It now takes only rows that reach 0.05.
- Not built: each sample's gaps over the whole file, which show her batch's size, would make a row depend on the other sets. Runs of adjoining calls would make it depend on the order of the columns.

In 30 drawn studies with batches of 2 to 68, each test of each kind of phenotype had about 850 null rows. At most 0.7 times the share reached 0.05, and 0.8 times 0.01. Every true gene was found.

## SKAT in a substudy

A tester saw one SKAT row of 2e-4 among 60, where [a substudy's gaps are filled with too small a mean](bugs/gaps-in-a-substudy-make-gene-hits.md). It did not repeat. In a substudy of a fifth, a clinic had values two deviations higher and lacked up to 70% of a variant's calls. Thirteen runs of such designs, with 20 or 150 genes, gave a mean −log₁₀ P of 0.19 to 0.53, where 0.43 is right, and no SKAT row under 0.003. The highest was 0.51 with the right means too. The covariates of the gaps take what the means leave.

## What is left

- A merged file whose batches list only what they carry and mostly have over 64 samples can still give false hits, in sets of very few variants.
- Single variants of batches over 64 are not guarded, since the specification fixes their rows.
- Where too few calls are left for the levels, an ancestry that only those levels mark gets the batch's mean.
- The mean is linear in the covariates, so an ancestry that only lies amid two others is filled in less well.
