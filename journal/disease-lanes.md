# Sixteen diseases at once

**Problem.** A disease's row of the real night's calls took 43 to 50 µs on plain covariates, and half of that was scalar work on one row at a time. The aim was 20.
On covariates that cluster as principal components do, with calls missing by status (`RowBench real`), the same row took half as long again: 11% of rows fell to the second tier, and the others needed larger draws.

Times are CPU µs a row, by `RowBench -Down=true` with Parquet, at 500,000 samples and 20 covariates. The machine was a Zen 4 VM with AVX-512 under a load of 40 to 190 on 32 cores, where the plain row took 60 and not 45.
Old and new ran side by side, and runs differ by a sixth. Counts of rows and members are exact, so most choices were made by those.

## Results

RESULTS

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
G takes 240 µs a variant, mostly waiting for memory. So a row asks for it only where it would otherwise fall or need over 4,096 members. The bytes still don't depend on who asked first.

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
| Factoring and solving in lanes, plain | µs | 4.7 | 2.1 |
| H may keep 0.9, 0.7 or 0.4 of its share, where it had to keep 0.8. Rare variants have no baseline | Real rows that fall | 10.8% | 8.7% |
| The bound on λ, with second steps that go on. They were not counted apart | The same | 8.7% | 1.7% |
| The second step for up to one carrier in 32 | The same | 1.7% | 1.2% |
| Errors that cancel, with a new guess of the first draw | Members for each real row | 1,430 | 1,090 |
| G only where it is needed, for 32 diseases | Variants that need it: plain; real | 82%; 88% | 9%; 36% |
| The batches' sums are read in order first, and added in registers | µs | 5.2 | 3.1 |
| Draws disease by disease, and not variant by variant | µs, real | 16.3 | 12.5 |

## What failed

| Tried | Result |
|---|---|
| One loop for the uncalled with 20 sums in registers, on tiles that fit the second cache. Commit `8de11039` has what was kept | 7.3 to 8.6 µs for tiles of 1,500 to 16,000 slots, and the old two loops took 6.6 to 8.5. **I had guessed that cache misses were the cost.** With all in the first cache it still took 39 cycles a slot, for 20 products: each broadcast takes a turn of the same units. Two strips share their broadcasts |
| Adding the batches' sums in registers, by itself | Nothing. Few fetches are under way while so many registers wait |
| Half as large a first draw | As many members in all, and more passes over the carriers |
| A first draw of up to 4,096 | A fifth more members |
| Rows offered variant by variant | A conditional fit and a leak are kept for one disease at a time, so each row would have made its own |

These were not built. A prototype with no draw took 10 µs on plain covariates, but doubted 44% of rows on clustered ones.

| Idea | Why not |
|---|---|
| Its bound on the fourth moment, by an eigenvalue | 13 × 10⁹ products for each model and contig, when the fixed time is already too long. A far cluster makes the true moment large too |
| Its second fit, on the batches that list every site | The scan doesn't know those batches before it has read the variants |
| One draw for all diseases, in lanes | The same products for each member, but every lane would pay for the largest draw |
| Residuals of 16 bits for the uncalled | The second tier needs those sums too |

## What stands in the way

STANDS

## Checks

| Check | Result |
|---|---|
| 3,454 rows of `RowBench real` against exact fits, on three seeds, at 500,000 and 100,000 samples. Most were chosen for being near their limit, or for a long step | The worst used 0.16 of the accuracy in Z or SE |
| `FirstStepTest`, 25 new designs of each of its three kinds | The worst step used 0.27 |
CHECKS
