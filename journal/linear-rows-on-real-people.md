# Linear rows on real people

**Problem.** The fixes for skewed phenotypes had been timed only on normal covariates, where no carriers gather. With `RowBench real`, whose covariates cluster,
a linear row of the night's calls cost 1.8 times the release's, and an imputed one twice. One row in 20 has a \|T\| of 1.95, and each of those took about 1 ms.

All times are CPU µs a row at 500,000 samples, on an AMD EPYC VM with AVX-512, under a load of 50 to 200 on 32 cores. Versions ran side by side, and passes of one version differ by a tenth or more.
The release's rows cost more there than in earlier entries.

## Results

`RowBench real 0 96`, with Parquet. Each range is of three passes after a first. The last column is from before the shared cells.

| | Variants | `82908b40` | With the fixes | After |
|---|---|---|---|---|
| The night's calls | 2,000 | 41 to 44 | 74 to 80 | 45 to 51 |
| The imputed night's mix | 500 | 60 to 63 | 122 to 147 | 91 to 93 |
| Common calls | 256 | 113 to 118 | 130 to 136 | 116 to 119 |
| Dense dosages | 128 | 134 to 173 | 243 to 279 | 163 to 193 |

In a later pair of runs, the shared cells took the night's calls from 48 to 56 down to 43 to 52, and the imputed mix from 90 to 98 down to 85 to 90.
With them and `-XX:UseAVX=2`, the calls took 51 to 56 against the release's 54 to 62, and the imputed mix 87 to 102 against 68 to 75.

**So the calls cost about what they did in the release, and dosages a third more. Every target is missed.** The sums gained what the fixes still cost.

## What each change gained

Shares are from profiles of 64 or 96 phenotypes. "By itself" is a loop over made-up lists, with 32 phenotypes and 1,500 variants.

| Change | Before | After |
|---|---|---|
| A common variant's own spread comes from nine sums of powers, made in one pass. It had taken a list of the carriers and four passes. With it, a sample's bins lie side by side, and the tail's waves go 16 at a time with no call for a sine | 93; imputed 142 | 87; 118 |
| A cell outside a range of bins was listed through a stream | 14% of a row | 4% |
| Σrx over the uncalled [in floats](#runs-of-floats), by itself | 17 to 20; with AVX2 19 to 22 | 11 to 12; 14 to 15 |
| The minority's tiles are a third as long, by itself | 9 to 10 | 8 to 8.5 |
| The triangle's last five rows in one pass: 26 products a sample for 32, by itself | 8 to 8.5 | 7.3 |
| Cells of one cut take their grades from counts by bin, and members are listed only on demand. Same bytes | 27% of a row in the search and its cells | 22% |
| [A variant's cells are shared](#shared-cells) among phenotypes | 22%; imputed 32% | 13%; 25% |

## Runs of floats

[The first entry](linear-rows.md) left Σrx in doubles, since the bound on floats fails for common variants. A run of n samples in floats adds n roundings to the two of the factors, so the bound on the score becomes
(2 + n) u √Σr² S(b). With k uncalled among N, that is about n u (k / N) Σ\|Σgx\| / √V standard errors, in which no phenotype has a say.
So each variant takes the longest run that keeps this under 3 × 10⁻⁶, up to 160. Under 12 it keeps the doubles. Each row still checks its own bound.

Floats need no packing, since twenty sums in registers pay for a sample's checks of bounds. In the night's mix, the doubles' kernel is left with a tenth of this part's time.

## Shared cells

With 200 phenotypes, ten rows of a variant search nearly the same carriers. Now a variant is cut once, for all of its carriers. A phenotype takes those cells if nine tenths of the samples and four fifths of the carriers have it,
and if its own carriers show each cut. Otherwise it searches by itself. The rule is the same for a lone phenotype, so no row depends on the others.

- Without the four fifths, carriers who lack the phenotype can hide a group: P was about 0.001 for 0.02 in `SharedCellsTest`.
- The check of each cut keeps `roost verify` right, which knows only the row's own carriers.

It changed the number of `SKEWED` rows from 1,163 to 1,162 of 192,000.

## What failed

| Tried | Result |
|---|---|
| The dense minorities' Σgx in floats, with a bound and a way back to doubles | 168 to 196 against 157 to 180 for common calls, and 187 to 207 against 179 to 221 for dosages. Rounding the covariates and adding each run to its doubles cost what floats saved. The commit is "Try floats for the sums over common variants' minorities" |
| Cholesky's method by columns, with vectors down each | 1.8 µs for 1.6 to 1.8. Turning the triangle and back takes what it saves |
| The products before the pass that fetches their rows | 11.0 to 12.0 against 9.1 to 11.0 |
| Tiles of 192, 384 or 1,536 KiB for Σrx | Within the noise, or slower |
| Huge pages | About 5%, as earlier entries found |
| Leaving out the uncalled who lack the phenotype, under a bound from their trace, by arithmetic | 1.6 × 10⁻⁵ for a rare variant, where 8 × 10⁻⁶ is allowed |

**A trap.** A method that stores twenty sums was inlined for the first few only, and the others were boxed in the loop: 42 µs for 11. Sums that start from an array of zeros and are stored directly were boxed too.

In a real runner, a profile of allocations showed no boxed vector.

**My wrong guess** was that the lists of first cuts were the cells' cost, as they hold 89% of the members. Sparing them gained little: the inner cells' few members are found in arrays that no cache holds.

## Rows that still cost milliseconds

| Row | Cost | Why it stays |
|---|---|---|
| A skewed phenotype's row that is worked out from all of its samples | 3% of the night's linear time, and 7% of the imputed one's | Its counts by stratum are too unlike its genotype |
| A disease with 400 levels of five samples | 14 ms, and 12 in the release; one pass each | Nearly all is the plain fit in doubles, for levels without a case. The conditional fit is under a seventh |
| A recessive or dominant row on X, without a covariate for the sex | Not timed again | The sexes are known only variant by variant, so each row fits all its samples. Sums by sex would spare 19 linear rows in 20, but neither their tails nor any disease. The cure is a second design for X, with the sex as a column |

With 400 levels and 500,000 samples, the check for small levels did not show in the profile.

## What stands in the way

| The night's calls, 96 phenotypes | Share | Its limit |
|---|---|---|
| Σrx over the uncalled | 25% | The products run at half their peak, and a third of the time goes to fetching rows and sums |
| The minority's Σxxᵀ | 20% | Two fifths is the wait for each slot's covariates and lists, which lie anywhere in memory |
| Tails | 17% | A few thousand scattered reads for each |
| The rest of the lists' sums, which all phenotypes share in part | 12% | |
| Common variants' products | 9% | |
| Factoring and the error figure | 8% | Scalar. Lanes across variants would need a second copy of `Equations` |
