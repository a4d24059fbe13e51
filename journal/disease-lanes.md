# Sixteen diseases at once

**Problem.** A disease's row of the real night's calls took 43 to 50 µs on plain covariates, and half of that was scalar work on one row at a time. The aim was 20.
On covariates that cluster as principal components do, with calls missing by status (`RowBench real`), the same row took half as long again: 11% of rows fell to the second tier, and the others needed larger draws.

Times are CPU µs a row, by `RowBench -Down=true` with Parquet, at 500,000 samples and 20 covariates. The machine was a Zen 4 VM with AVX-512 under a load of 40 to 190 on 32 cores, where the plain row took 60 and not 45.
Old and new ran side by side, and runs differ by a sixth. Counts of rows and members are exact, so most choices were made by those.

## Results

**The aim is missed.** Each line is one pair of runs, by the mean of their warm passes. The later side also has the same hours' work on tails and baselines.

| µs a row, for 96 diseases unless it says otherwise | `875ab16b` | After | Rows that fall |
|---|---|---|---|
| The night's calls, real | 81 | 59 | 7.9%, and then 1.0% |
| The same, beside `82908b40` | 73 | 56 | |
| The same with AVX2, which gave the same bytes | 113 | 73 | |
| The night's calls, plain | 54 | 42 | 0.9%; 0.4% |
| Rare calls that every batch lists, plain | 27 | 20 | 1.0%; 0.03% |
| 41 covariates with 29 batches, 16 diseases | 240 | 190 | 97%; 14% |
| 400 levels, 4 diseases | 3,320 | 3,540 | All |
| A lone disease, real, in three pairs | 570, 500, 590 | 600, 590, 620 | 6.8%; 1.1% |
| 10,000 samples, plain: 32 diseases, from an earlier commit; one | 84; 99 | 73; 101 | 39% and 37%; 33% |

So **a lone disease is 5 to 18% slower,** since it pays for G alone: 60 µs a row. Hundreds of levels are 7% slower.

## The design

A *strip* is sixteen diseases, and a *group* is 32 variants. `GroupSteps` takes a group and a strip through the first tier.

- **Lanes.** Factoring, solving, and the sums over a rare variant's carriers have a lane for each disease. The matrices stay in doubles, so the bounds on rounding are the old ones.
  `PanelOdds` holds a panel's odds and spreads by slot, so that one fetch serves a strip. It takes 5 bytes for each sample and disease.
- **Draws** keep a lane for each member, since each disease has its own and each row needs another size. They go disease by disease.
- **The figures** are scalar, and those of [the first step](first-step.md) are unchanged.

### The uncalled samples' share of H

λ had been the sum of their leverages, which takes them all to lie in one direction: 0.37 with 1.5% missing, and up to 0.8 where patients' calls fail. The truth is about 0.02.
Let G be Σxxᵀ over the uncalled, A a fixed diagonal matrix, and c twice the disease's mean weight. Each w is at most c plus its excess over c, so

λ ≤ c · (G's largest multiple of A) · (A's largest multiple of H) + Σ (w − c)₊ · spread,

times the inflation for absent batches. The first multiple is the variant's, the second the model's, and both are shown by factorisations. That gives 0.08 to 0.2.
G takes 240 µs a variant, mostly waiting for memory. So a row asks for it only after a try has missed, and where a larger draw is dear or would not help. The bytes still don't depend on who asked first.

### A second step that goes on

The way left after the second step is taken to be 1.5/(1 − λ) times that step. For a rare disease and a far ancestry, the step is mostly true curvature, so no larger draw made the figure smaller.
Now each larger draw starts where the last step ended. Its step is then mostly the difference of the two draws' errors, which is as large as the error that is left. As before, that margin is not proved.
Draws go up to 16,384 members, and serve all variants that aren't common.

### Errors that cancel

An error e of the fit changes U by −a·e and V by b·e, and b is nearly a. In Z those work against each other where U is negative, as it is for most rare rows.
The figure of Z is now that of one vector, a + b·U/2V. SE keeps its own, and the tails still get both.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Factoring and solving in lanes, plain | µs | 5.1 | 3.1 |
| H may keep 0.9, 0.7 or 0.4 of its share, where it had to keep 0.8. Rare variants have no baseline | Real rows that fall | 10.8% | 8.7% |
| The bound on λ, with second steps that go on. They were not counted apart | The same | 8.7% | 1.7% |
| The second step for up to one carrier in 32 | The same | 1.7% | 1.2% |
| Errors that cancel, with a new guess of the first draw | Members for each real row | 1,430 | 1,090 |
| G only where it is needed, for 32 diseases | Variants that need it: plain; real | 82%; 88% | 9%; 36% |
| The batches' sums are read in order first, and added in registers | µs | 5.3 | 3.1 |
| Draws disease by disease, and not variant by variant | µs, real | 16.3 | 12.5 |

## What failed

| Tried | Result |
|---|---|
| One loop for the uncalled with 20 sums in registers, on tiles that fit the second cache. | 7.3 to 9.3 µs for tiles of 1,500 to 16,000 slots. The two short loops that were kept took 6.6 to 9.1, and gain little on the old ones. **I had guessed that cache misses were the cost.** With all in the first cache it still took 39 cycles a slot, for 20 products: probably each broadcast takes a turn of the same units. Two strips share their broadcasts |
| Adding the batches' sums in registers, by itself | Nothing. Few fetches are under way while so many registers wait |
| Half as large a first draw | As many members in all, and more passes over the carriers |
| A first draw of up to 4,096 | A fifth more members |
| For a lone disease, G only where its likely bound would pass, and the baseline's covariates fetched ahead | 590 µs, beside 480 for the old code. Taken out |
| Rows offered variant by variant | A conditional fit and a leak are kept for one disease at a time, so each row would have made its own |

These were not built. A prototype with no draw took 10 µs on plain covariates, but doubted 44% of rows on clustered ones.

| Idea | Why not |
|---|---|
| Its bound on the fourth moment, by an eigenvalue | 13 × 10⁹ products for each model and contig, when the fixed time is already too long. A far cluster makes the true moment large too |
| Its second fit, on the batches that list every site | The scan doesn't know those batches before it has read the variants |
| One draw for all diseases, in lanes | The same products for each member, but every lane would pay for the largest draw |
| Residuals of 16 bits for the uncalled | The second tier needs those sums too |

## What stands in the way

The real night's row of 59 µs has no large part left:

| Part | µs | Why |
|---|---|---|
| Draws | 11 | 1,100 members a row. One takes 4 ns from the second cache, and 15 to 20 from memory, where the large draws lie |
| Lists of common variants | 9 | Half is products, near the processor's peak |
| The uncalled | 8 | A third is products. Each slot brings seven cache lines for 32 diseases |
| Rows that fall | 7 | Mostly common variants in the tails, or with patients' calls missing, at 1.5 to 4 ms each |
| Rare carriers, summed and moved | 6 | Each fetches four lines from memory, twice |
| Factoring, solving, figures and G | 6 | |
| Totals of batches; tails | 3; 3 | |
| Decoding, output, and turning the models | 6 | |

**My wrong guess** was that lanes would remove most of the scalar half. The draws and the carriers had been vectors already, and their cost was memory: a line took about 10 ns on this machine.
What gained most was fewer rows in the second tier.

Two things might gain more. A model's third moments would start each row near its end, so that its first draw would be its last.
And sums of their own over the samples with two copies would give common rows V's first order exactly, which is the largest part of their figure.

## Checks

| Check | Result |
|---|---|
| 3,981 rows of `RowBench real` and `batches` against exact fits, on four seeds, at 100,000 to 500,000 samples. Rows near their limit, or with a long step, were favoured | The worst used 0.16 of the accuracy in Z or SE |
| `FirstStepTest`, 25 new designs of each of its three kinds | The worst step used 0.27 |
| `TierSweepTest`, 9,015 quick rows of 248 new designs, of which 2,983 took these steps | None failed. 14 were left to the judge |
| `AccuracySweepTest`, 90 new designs, passing over rows only from a shortfall of 2% | None failed, and one table was refused |
