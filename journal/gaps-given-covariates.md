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

## What is left

- **A batch that lacks a variant wholly has no gaps,** and only gets an intercept. If the variant belongs to one ancestry, whose phenotype differs between the batches more than the others', null genes are still hits. A regression within each batch would cure it, but would move the rows of all sound batches off the stated formula. `DrawnStudiesTest` has it as a known bug.
- A file that was merged from tiny batches of unlike sizes, which is a known bug there too. A set of one variant doesn't show who was called together. The gaps of the whole file would, which takes another pass in the first stage. Not built.
- Where too few calls are left for the levels, an ancestry that only those levels mark gets the batch's mean.
- The mean is linear in the covariates, so an ancestry that only lies amid two others is filled in less well.
