# The diseases' dear rows

**Problem.** Most of a disease's rows take one step from their sums. The few that take more cost as much as all others on the imputed night, and one row in 400,000 took 10.6 s.

## Rows that cost seconds

A pass in floats takes 3 to 8 ms at 500,000 samples, and a round in doubles about 30 times that. To find the ways from one to the other, rows were forced through the exact fit, and each refusal was counted.

| Way to the doubles | Where it showed | Now |
|---|---|---|
| The penalty takes much of the effect's curvature, or V is under 0.001 | The row of the slice | Floats |
| A carrier has great leverage, as a level's only case | 20 of 4,500 rows of `RowBench` with 400 levels | Floats |
| The effect lies beyond ±30, where the search for its start gave up | 174 of 800 poorly imputed rows | Floats |
| A tail tilts some log odds by over 40 | 3 of another 800 | Floats, unless those log odds were under −20 |
| Firth's fit takes over 60 passes | Rows of 2,000 samples with a few cases | Longer steps, and up to 180 passes |
| The covariates separate some cases, so the null fit has no end | The same | Doubles, after 60 passes. Such rows have few samples |
| The covariates leave under 1e-5 of the genotype | A variant given to `--condition`, and its copies | Doubles |
| The matrix is too ill-conditioned for floats, or its rank can't be confirmed | Ill-posed random designs | Doubles |
| Under 1,024 slots, over 128 columns, or a row with under a 64th of the slots | | Doubles, which are then quick or the only way |

The first two were refusals of a point that was probably the peak. The sums of one pass can't tell a flat peak from a ridge, or one of two peaks from the saddle between them.
The doubles could tell only because they start with a nudge and go on until they are still, and floats can do both. `Crawl` also lengthens each step by the curvature that the last one met. Such rows take 20 to 45 passes.

- Bracketing the effect until its slope changes sign was the first plan. It would have mended only the first way, since the second is a saddle among the covariates.
- **I had guessed** that flat peaks were the common way. Effects beyond ±30 were thirty times as common in poorly imputed variants.
- Of 3,942 rows of 300 random designs that floats settled, four ended at another BETA than the doubles'. The independent fit has the same peaks for three, to five digits. The fourth is a quarter of the accuracy from the nearest that it finds.
- One design in 150 has a row that uses 13% of the accuracy, as it did before: a log₁₀ P of −717.5 for −714.7.

## The tails

One row in twenty has a tail. On the imputed night those took 25 µs of each row's 85, and the 0.06% that fell to the second tier took 8 more.
With `RowBench`'s design `real`, whose ancestries cluster, a tenth of the tails fell, and the two took two thirds of the time.
Figures are from `RowBench` with 96 diseases, on a Zen 4 under a load of 40 to 180 on 32 cores. Counts of rows are exact, and times differ by a fifth from run to run.

| Change | Before | After |
|---|---|---|
| **A tail lists the clear carriers first,** those over 0.14 copies, and bounds their covariates by their lengths. It had listed the most that a round number allowed, mostly slight dosages, and fetched all their covariates. A rare dosage's tail of over 256 carriers, in µs | 308 | 74 |
| The same for a dense variant of up to 1%, which also no longer sums powers first | 1,075 | 280 |
| **A second try measures** each term's adjusted genotype, log odds and spread, and applies the terms' part of Firth's penalty. Imputed rows that fall, of 38,400 with clusters | 193 | 76 |
| The search for a dosage's steps skips empty bins, and takes its cosines from a recurrence. In µs | 21.8 | 7.8 |
| **A panel sums the exact products of its dense tails together,** if their V is small, and those of its hits. One row by itself waits for 40 MB of covariates. In ms a row | 5.5 to 7 | 1.4 |
| Those rows then have no doubt of V or of their regression. Rows that fall, of 57,600 without clusters; of 38,400 with them | 67; 137 | 15; 93 |

The last row starts from more falls than the third, because the tries with up to 100,000 terms went in between. They cost 13 ms, which is more than the second tier.

The rows are chosen by V, Z and what the baseline explains, before any try. One bound on V/Z⁴ for all variants chose 209 of 12,288 dense rows where 96 were enough, and made them a tenth slower than before.

The penalty's part was the wide figure. Its bound gave every carrier the largest spread of any, and a far ancestry's is ten times the mean.
The measured one takes the disease's spreads for the row's. Its figure allows for the uncalled, for absent batches, for the effect, and for each term's own move. That last is an estimate, and no proof.

## Hits

A hit at a common variant took one or two passes for the null fit, one for Firth's matrix, and one or two for its leverages.

| Change | Before | After |
|---|---|---|
| Firth's first pass takes the disease's stored spreads, and not their mean. Of 120 common hits with clusters, those that need a second pass of leverages | 65 | 0 |
| A dense hit starts from its exact regression. Passes of its null fit | 2 | 1 |

## AVX2

The kernels kept twelve sums, "which is what AVX2's registers hold". But the compiler loads all of a step's vectors before it uses any, and unrolls short loops, so sums went to the stack and back at every step.
`-XX:CompileCommand=print` and `objdump` showed it. The bits are the same for any shape of a kernel, so each processor now has its own.

| 10⁹ products a second with AVX2, where registers alone made 55 | Before | After | With AVX-512 |
|---|---|---|---|
| A fit's sums: three rows by three columns, for four | 16 to 24 | 28 to 37 | 43 |
| Predicting, whose columns now come from a table, so that the loop is not unrolled | 20 | 26 to 35 | 38 |
| Leverages: two rows at once, for three | 19 | 27 to 39 | 46 |
| A list's covariates: two vectors by five columns, for one by ten | 29 | 37 | 51 |

The dense products take four diseases for six, which ended their spills too.

## Results

CPU µs a row, with decoding and Parquet, for `875ab16b` and for a build with this work and the [lanes](disease-lanes.md). They ran side by side, once, and each figure is the last of five or six passes.
With the final choice of rows, dense dosages took 178 µs beside 166 with AVX-512, so **they are still 7% slower.** About 8 µs of that turn the panel's odds for the lanes, which a block of only dense variants hardly uses.

| | AVX-512: before | After | AVX2: before | After | Target |
|---|---|---|---|---|---|
| The imputed night | 96 | 84 | 133 | 97 | About 45: **missed** |
| The same with clusters | 141 | 97 | 202 | 114 | |
| Dense dosages | 199 | 221 | 252 | 274 | 50: **missed** |
| A lone disease's common hit with its whole row, with clusters, in ms | 52 | 39 | 75 | 46 | 20 for the fit: **missed** |

## What failed

| Tried | Result |
|---|---|
| Sharing a listing's covariates among a panel, which was the plan | Not built. A variant has 1.6 tails in a panel, so there is little to share. Nine tails in ten need no covariates at all |
| One fallen row's covariates in order, and not by its carriers | 5.5 ms for 7. **I had guessed** 3.3, but a core got only 7 GB a second |
| Measuring a common variant's 80,000 carriers | It settled nearly all of them, in 11 ms |
| Bounding Firth's penalty by only what the covariates leave of it | 0.6 times the bound. Most doubted rows have a second figure that is too large. Taken out |
| Packing a run's covariates, so that the products' loop checks no bounds | Slower with both kinds of vectors |
| Three rows by two columns with AVX2 | 25, since six sums wait for one another |
| The effect of a doubted dense row from one pass of the exact fit, by arithmetic | 5.5 ms for 10, and each row that it doubts would cost 30 |

## What stands in the way

- **Common calls** spend half of their time in the lists, whose products run near the peak. A guard by a draw needs as many products, as [before](matrix-products.md#common-calls-stay-on-lists). Nothing was gained there with AVX-512.
- **Common dosages of rare diseases** still fall where ancestries cluster: one dense tail in six, at 4.5 ms each. Their third cumulant depends on Σwg²x, which nothing sums.
- **The dense products** take about 66 µs a row: 20 for U and V, 22 for the guard, and the rest for tiles and counts.
- **Rare dosages** sum the covariates of 10,000 slight dosages, for 10 µs of the imputed night's row. Those that hold 0.3% of Σg² could be left to a bound, which by arithmetic saves 6.
  But a disease that lacks the clear carriers' ancestry would then need a second walk.
- **A hit** is three or four passes, whose products run at 70% of the peak.

## Checks

About 30,000 tails that the first tier settled, on three seeds of `RowBench`'s design `real` with 50,000 and 100,000 samples, were held to the exact fits. They had calls and dosages, absent batches, and calls missing by status.
The worst used 0.25 of BETA's accuracy, 0.20 of SE's and 0.13 of P's.
