# Gene tests and batches

[Gaps now make levels](gaps-make-levels.md), which replaces what this says of merged kits and pooled batches.

## The problem

Gene tests count an absent call as `0/0`. With two kits that differed in their sites and in their people's trait, a third of null genes reached 0.05. The [earlier fix](bugs/absent-calls-make-gene-hits.md) only withheld the worst rows.

## The design

| Question | Chosen | Other options |
|---|---|---|
| How to adjust | An intercept for each batch. A `Frame` is the covariates with those, in its own order of slots | A column for each batch: 800 MB for 200 nights of 500,000 samples. Not built |
| Who fits | The first stage, once in the cluster, for batches that share no sample | Each machine, which had cost [40% of the CPU](gene-tests.md) |
| Batches that overlap | They are one, until the lists that cover a set cut it. That set then gets a fit of its own in the second stage | The finest partition for all sets. A file of men's Y would then adjust every gene for sex. Not built |
| Tiny batches | Those under 8 samples are pooled | Under 20: see below |
| Few samples of a batch have the disease's phenotype | An intercept for m samples takes an m-th of the variance, so P allows for that | Pooling for each phenotype, which needs a design for each. Not built |
| A phenotype that the batch nearly determines | Under a tenth of its variance is left. It is left out, unless every batch has every variant of the sets | |

**A departure from the specification.** It gives one batch the plain rows. But a merged file of two kits is one batch, and the earlier fix had guarded it. So `Gaps` finds the samples that lack a set's calls together, and `KitAdjuster` adjusts for them if their phenotype differs by five standard errors. Calls that are missing at random change no row.

## What was measured

6,000 samples had two kits, of which one lacked 50 of each gene's 60 sites. Its people's trait was higher by one standard deviation. Each cell gives, of 600 null linear tests, those under 0.05 and under 0.001. About 30 and 0.6 are right.

| Layout | The last release | Pooling under 20, and single gaps | Also cuts by what samples lack | Also pooling under 8 |
|---|---|---|---|---|
| Batches of 200 that list what they carry | 89, 0, and 307 NA | 43, 0 | | |
| One merged file | 128, 0, and 366 NA | 42, 0 | | |
| One file, merged from such batches of 100 | 90, 0, and 252 NA | 70, 4 | 42, 0 | 42, 0 |
| Such batches of 10 | 121, 7, and 18 NA | 118, 20 | 63, 2 | 38, 1 |
| Such batches of 5 | | | | **97, 13** |

**A wrong guess** was that a pooled batch's kit would show in a few large gaps. Where batches list only what they carry, each variant has its own.

500,000 samples in 200 batches, with 60 sets and 10 covariates, took these seconds of CPU from kept genotypes. Each is one run on a busy machine.

| | Linear | 1 case in 10 | 1 in 2,000 |
|---|---|---|---|
| The last release | 8 | 8 | 12 |
| Adjusted | 8 | 7 | 15 |

## What is left

- Pooled batches of different kits that list only what they carry gave false hits, as the last row shows. [They now get an intercept each](bugs/pooled-kits-make-gene-hits.md) for a linear trait. For a disease the bug stays.
- A kit of under 2% of a merged file is not looked for.
- A set's own fit passes over all samples for each phenotype. Only the last is kept, so sets whose gaps differ each pay for one. That was not timed at 500,000 samples.
- If overlapping batches determine a phenotype, its sets are NA one by one, and it is not left out whole.
