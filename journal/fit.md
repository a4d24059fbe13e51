# The whole-genome regression

**Problem.** `roost fit` must give REGENIE's five-fold fit to 0.001, at 500,000 samples and variants, with bytes that depend on no failure, task count, processor or other phenotype.
Done as it is defined, in doubles and with Newton's method, 1,000 diseases would take about 3,500 core-hours.

All times are CPU times on an AMD EPYC with AVX-512, while other work kept the machine three times overloaded. Repeats differ by a fifth.

## The limits

A core makes 32 multiply-adds of floats a cycle, 16 of doubles, or counts the bits of two 512-bit words. For n = 500,000, a block of m = 1,000 and R = 2,500 columns:

| Step | Work as defined | As built | Limit at 3.5 GHz | Measured |
|---|---|---|---|---|
| A block's products | nm²/2 doubles: 4.5 s | 7 bit counts for each pair and 512 samples; 2 without missing calls | 0.9 s; 0.25 s | 1.8 s; 1.05 s |
| Its 25 factors | 25 m³/6 doubles | The same | 0.08 s | 0.28 s, with the solves |
| Its products with 32 phenotypes and 21 covariates | Doubles | Floats, in sums of 512 | 0.29 s | 0.65 s |
| Its 160 predictions | Doubles | Floats | 0.73 s | 1.0 to 1.4 s |
| Level 1 of a disease | 100 Hessians of nR²/2 doubles: 47 minutes | One sampled Hessian, and 5 to 13 passes for all 25 fits | 0.6 s a pass | At R = 500: 0.4 to 0.5 s a pass from a file, and 0.2 s for the Hessian |

By arithmetic from these, the real size takes 25 minutes once, and 25 s at level 0 and about 25 s at level 1 for each phenotype: 15 core-hours for 1,000.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| Residuals on the covariates | Never formed. Their products are the calls' less a correction of rank 2k, and each variant's scale goes into its penalty | Forming them, as REGENIE does, takes it 7.7 s a block and makes the bit counts impossible |
| Missing calls | Four exact sums for each pair, from which the products with any means follow | Adding a row for each missing call would be quicker under about 3% missing. It needs the calls transposed, and would save 0.8 s of a block's 3. Not built |
| Same bytes everywhere | Vectors run along the outputs, and each sum goes in one order. Samples are sorted by fold and IID | Dot products along vectors depend on their width |
| Level 1 | L-BFGS for all folds and shares together, steered by one Hessian from 16 samples a column, drawn by weight. A pass is two matrix products on a strip that is in the cache | Newton's method needs a Hessian for each step of each fit. A direct linear solve needs five matrices of 25 to 100 MB and 15 s for their sums, which is as much as the passes, and a second method |
| Shares that lose | Dropped once their held-out loss is worse than the best by more than both can still move | A rare disease's weakest penalty converges slowest, and is seldom the best |
| Turning blocks' columns into samples' rows | The shuffle's sort, by phenotype, tile of 512 samples and block | A reducer that transposes would seek for each tile |
| A rounded pivot below its penalty | Raised to it, since the true one can't be lower | Failing would turn duplicate variants into errors |
| Dosages | The nearest call | Taking doubtful ones as missing, as gene tests do, loses more |

Where two shares' held-out deviances differ by under about 0.01 in 500,000 samples, floats may choose the other one. Their predictions are then equally good, but can differ by more than 0.001.

A phenotype's level 1 runs on one core. With fewer phenotypes than cores, a large fit ends with half a minute in which most are idle. Fixed stretches of tiles, summed in order, would let threads share a pass and keep the bytes.

## Beside REGENIE

REGENIE 4.1.3.1, step 1 with blocks of 1,000, one thread and OpenBLAS. That chose its Haswell kernels; the second figure has its AVX-512 ones forced.
Roost's is the CPU of all processes of a local cluster with three workers, the idle work of five metadata nodes included. The data are `.bed` files of siblings, with LD, 1% missing calls and 20 covariates.

| Samples × variants, phenotypes | REGENIE | Roost: first job of a new cluster, which also decodes the files | Later jobs |
|---|---|---|---|
| 50,000 × 44,000, 10 linear | 354 s; 308 s | 117 s | 60, 63 s |
| The same, 10 diseases from 30% to 0.5% | 427 s; 357 s | | 66, 63, 81, 65 s |
| 500,000 × 4,000, 4 diseases | 248 s; 223 s, and 8.6 GB | 122 s | 70 s |

The last row's first job is just over half of REGENIE's best. A third of it is the servers', and much of the rest is reading the table and compiling in three JVMs; a block takes Roost 3 s, and REGENIE 50.

Predictions for 50,000 samples and 3,000 variants were within 0.00007 of the method in doubles, also for a disease with 250 cases.

On 10,000 samples and 4,400 variants without missing values, with three phenotypes of each kind:

- Given REGENIE's predictions, or given Roost's model to REGENIE's step 2, case/control Z agrees to 0.0001.
- Linear T is within 0.02 + 1% in all but 14 of 13,200 rows. The next section says why.
- With each program's own model the statistics correlate at 0.988 to 0.994. The folds differ, and REGENIE's kept siblings together.

## Why a strong hit's T is not REGENIE's

The goal was agreement to 0.02 + 1%. The specification also defines T as the t of least squares on y − s × prediction, to 0.005. No program can do both.

With R² the share of that residual which a variant explains, T = √(df·R²/(1 − R²)). REGENIE 4.1 divides by the variance without the variant, and so prints √((df + 1)·R²).
They differ by 1% at R² = 2%, whatever the cohort's size.

This was checked on new data: 10,000 siblings, 4,400 variants, three phenotypes with ten hits of 0.5% to 8% each, and REGENIE's own step 1 for all. Both formulas were computed apart, in numpy.

| Of 13,200 rows | Largest difference | Outside 0.02 + 1% |
|---|---|---|
| Roost's T and the specification's | 0.00004 | 0 |
| REGENIE's statistic and the second formula | 0.0003 | 0 |
| The specification's T and REGENIE's | 1.63 | 18, also if each is moved by the 0.005 allowed |
| Roost's T and REGENIE's | 1.63: 32.77 against 31.14 | 18: all with T of 15.4 or more, and none up to 15.1 |
| Roost's T·√((df + 1)/(df + T²)) and REGENIE's | 0.0003 | 0 |
| Their BETA | 0.000004 SE | |

By the formulas, the gap opens at a T of 15.1 with 10,000 samples, 46 with 100,000 and 101 with 500,000. There P is under 10⁻⁴⁹ in both programs.
Roost keeps the specified T. It is the exact test, and a prediction of zero then gives the plain scan's row, which is plink2's.

## Three workers and twelve

Wall time could not be compared, with no idle cores. The ten diseases of 50,000 samples took 61 s of CPU on three workers, and 125 and then 106 s on twelve, with the same bytes.
So each worker added about 5 s, mostly outside the arithmetic. If that is a fixed cost, it is under a tenth for a fit of eight core-minutes or more. [fit-and-genes-scaling.md](fit-and-genes-scaling.md) has later runs.

## What went wrong

A disease with 15 cases among 3,000 samples and 110,000 variants took 59 passes, and seemed to lose 31% of its held-out deviance. With 6 cases among 1,200, the method in doubles gave the same large predictions, to 0.00001.
So that is the method's. The likely cause is that a fold's outcomes shape the other folds' columns, from which level 1 learns.

The first fit of 50,000 samples never ended. It was [a bug in the client's reads](bugs/read-past-a-short-frame.md), which the smaller checks had not met.

## What a fit needs

For 500,000 samples and as many variants, by arithmetic from measured blocks:

| | Once | For each phenotype |
|---|---|---|
| A fit's CPU time | 25 minutes | 1 minute |
| Its temporary space | 63 GB, in three copies | 5 GB of shuffle in two copies, and 5 GB on its reducer's disk |
| The model | 30 MB | 120 MB |
| A scan's temporary space | 125 KB for each new sample | 54 MB |
| What a worker fetches for each contig | | 2 MB |

A task needs up to 250 MB. Where a worker's memory holds fewer tasks than it has slots, they take turns.
