# Gaps make levels

[A later design](gaps-given-covariates.md) changed what a gap stands for, and which patterns are levels.

## The problem

A gene test counts a missing call as `0/0`. [The earlier design](genes-and-batches.md) adjusted a set only for a gap that held 2% of the samples, and in which the phenotype differed by five standard errors. Ordinary data lies under both lines, and small gaps add up over a gene: [half of the null genes became hits](bugs/small-gaps-make-gene-hits.md). Tiny batches were a third case, which worked only for linear traits.

## The design

One step chooses levels (`GapLevels`), and one fit follows (`OwnFit`). `KitAdjuster`, its three cases and its thresholds are gone. Lists that overlap keep their cached frame (`Pieces`), since they define a set's batches and aren't gaps.

| Question | Chosen | Other options |
|---|---|---|
| What to adjust for | Samples of a batch that lack the same calls are a level, with [a conditional fit](small-levels.md) for a disease. For those whom nobody matches, a gap counts as the batch's called mean, and the sum of those means is a covariate | A numpy prototype tried the parts alone, at 0.01. The lacked sum alone gave SKAT 54 times too many with three kits, and the called mean alone 34 where one clinic has most sites |
| Kits with stray gaps, where no two samples match | Two more covariates: what a sample's gaps predict of this phenotype, and its square. The called mean keeps a score's centre right by itself, so these only have to find each kit's variance. Carriers are independent of the phenotype and the gaps, so a covariate that is fitted to those two is sound | **A departure from the prototype,** which has neither. By reasoning, it gives three kits with as many sites each one variance. Principal components of the gaps need all of them held, and several passes. Not built |
| A linear trait that spreads more in one kit | V follows the squared residuals of each variant's called samples | Not in the prototype. A variance for each level fails where stray gaps leave one level |
| When | If the gaps move some column's or SKAT's log P by more than 0.2 plus 2% (`Distortion`). That needs one sum over each column's gaps | **A departure:** the prototype refits every row under 0.05. That misses a hit which a kit hides, and by arithmetic it refits a quarter of all pairs of a cohort whose only gaps are random. Refitting every set: see the cost below |
| For which rows | Only the rows that are moved | The whole set at first. A singleton's row of tiny dosages then changed its neighbours' BETA by 3%, at 2% of random gaps |
| SKAT's correlations | Those of the shared model, scaled to the new variances. A kit adds a correlation of about a variant's frequency, which errs on the safe side | With the called means a column is dense, and m columns cost nm²/2. Not built |
| A table's levels | Gap levels lie within them | Indicators for one of the two, whose cost goes with the square of their number |

The line for "when" is on the answer itself, so the two sides differ by about P's stated accuracy. With a share q of random gaps, the shift in Z has a deviation of √(q × mean copies), which is 0.02 at 2% and the commonest rare variants. The line is at 0.1.

**What is held.** Members come once, as a stream. So each sample gets a hash of the variants that it lacks, each column its list of gaps, and the rare variants of each cell one array of lacked copies. A kit's columns share one list.

**Wrong guesses.** The first test of the spread took V to go with Σg, which is far off for tiny dosages; it goes with Σg². And a merged file with the batch as a covariate no longer gives the very rows of its batches, if calls are missing at random, since the called means differ.

## What was measured

`DrawnStudiesTest` draws whole studies: up to four clinics with their own kits, depths, risks and spreads, batches from two samples on, merged or not, small levels, linkage, and calls that fail in cases. These are its seeds 100 to 129 and 200 to 229, of 3,000 samples, before the two finds below. Each cell is the share of about 10,700 null rows under 0.01 and 0.001, as multiples of those.

| | Burden | SKAT | ACAT-V |
|---|---|---|---|
| Normal | 1.1, 1.0 | 0.8, 0.7 | 0.8, 0.7 |
| Log-normal | 0.7, 0.2 | 0.5, 0.3 | 0.5, 0.5 |
| A common disease | 0.8, 0.6 | 1.0, 1.1 | 0.5, 0.6 |
| A rare one | 0.4, 0.7 | 0.8, 0.9 | 0.2, 0.3 |

**The sweep found a fault of the new code.** Three true genes were NA. A covariate of the gaps had set a sample's log odds 200 above the others', where the exact cumulants of her level lost the rest. They are now measured from the level's least likely case.

**A design that I added found another.** Tiny batches of two and of seven listed only what they carry, as files, and the pairs had higher values. Then 73 of 160 null sets of one variant reached 0.05: a listed variant is commoner in a smaller batch, and such a set has no gap to show that. Tiny batches are now pooled by their size, and 3 reach it.

CPU for each pair of a gene and a phenotype, with 500,000 samples, 20 covariates, and genes of 330 variants in six rows that lack 0.2% of their calls at random. Each figure is one run on a busy machine, of 200 pairs, or of 12 for kits.

| | Before | Now |
|---|---|---|
| The sums over random gaps, for which no row needed a fit | None | 2.5 to 3.3 ms, where a whole pair took 2 to 7. It was 4.2 to 6.4 before they were vectorised |
| Two merged kits that differ in the phenotype, linear | 0.17 s | 1.3 s |
| The same, 1 case in 10 | 0.23 s | 2.4 s |

The old code shared one fit among the sets with the same gaps, and had one level for each kit.

## What is left

- Tiny batches that list only what they carry gave false hits in single variants and in merged files. [Both were mended later](gaps-given-covariates.md#tiny-batches-that-list-what-they-carry).
- A set's own fit is not shared between phenotypes, or between sets with the same gaps.
