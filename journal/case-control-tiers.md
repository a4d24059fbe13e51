# Case/control rows in tiers

**Problem.** A row was two logistic fits on all of its called samples: 650,000 µs at 500,000 samples and 20 covariates. The aim was 50.
Each row needs the null model *of its own called samples*. On `genomes`, a rare variant is absent from half of the batches, in a set that seldom recurs, and 2% of the rest have no call.
Shortcuts with tuned thresholds had given wrong answers, so each must have an error figure for its row.

## Options

A singleton's SE is right to 5% if its carrier's log odds are right to 0.09. If the carrier is a case, Z needs 0.02.
These are median figures for that, in numpy, with 500,000 samples and half of the batches absent:

| Cases | 500 | 1,000 | 5,000 | 44,000 |
|---|---|---|---|---|
| True error of one Newton step from the disease's fit | 0.021 | 0.012 | 0.002 | 0.0003 |
| Proved bound on the step's curvature, by Cauchy-Schwarz | 0.31 | 0.15 | 0.018 | 0.002 |
| Proved bound on the uncalled samples' matrix, by its trace | 0.42 | 0.28 | 0.11 | 0.037 |
| Figure of a draw of 256 samples, for both | 0.26 | 0.16 | 0.053 | 0.020 |
| Of 4,096 | 0.040 | 0.028 | 0.009 | 0.003 |
| Of 16,384 | 0.018 | 0.011 | 0.003 | 0.001 |

| Option | Verdict |
|---|---|
| One step, with proved bounds | Eight or more times too loose. Most rare rows of a rare disease would need a pass over all samples. The bound's fourth moments also cost 13 × 10⁹ products a disease. Not built |
| A cached fit for each set of batches | Over a quarter of variants have a set of their own, by arithmetic. Starting from a *near* set would make a row's bytes depend on other variants. Not built |
| Third moments for each batch | Cubic in the covariates. By arithmetic, the bound on what is left gains only 2.5 times. Not built |
| **Exact quadratic part, and the remainder from a draw** | Chosen. Its figure is statistical, not proved. But it shrinks on demand, and one routine serves Z, the saddlepoint and Firth's fit, for common variants too |

## The design

A row's log likelihood is a quadratic around the disease's fit, plus a remainder for each sample. The quadratic comes from each batch's stored sums, and from sums over the uncalled samples and the carriers.
The remainder is exact for listed carriers. For everyone else it is a Horvitz-Thompson sum over nested draws, with chances by weight, leverage and distance. With everyone drawn, the same code is the second tier.

A figure adds up:

- five standard errors of the draw, in the direction that matters to U or V;
- five unseen terms, each as large as any member's would be if it were uncalled or a carrier;
- worst-case rounding, with floats that take 128 terms before they move to a double;
- the Newton step that was not taken.

Before that, factorisations must show that the draw has members in every direction, and that neither the uncalled nor rounding hold nearly all the information in one.
In the table's trials the true error was at most 0.37 of the figure.

Groups without cases get no weight. Firth's fit would give each half a case, and a figure covers that. A covariate that a row drops is confirmed as redundant on the table's values, once for the largest set of samples that seems to share the relation.

## The roofline

A mean `genomes` row visits 5,600 uncalled samples and 3,400 carriers, at 21 multiply-adds each: 4 µs at 51 × 10⁹ a second. Its draw needs about 3 more.

## What each change gained

Thread CPU in µs a row, from calls in memory to results, for 16 or 32 diseases of 500,000 samples with case rates from 0.002 to 0.3. The AVX-512 machine had a load of 50 to 90 on 32 cores, and runs differ by a fifth.
Changes in one row were not timed apart.

| Change | Before | After |
|---|---|---|
| The first version | 650,000 | 97 to 101 |
| P's figure no longer grows with t² for listed carriers. Three rows in 60,000, whose far tail lay at the edge of their carriers' range, had taken the full fits | 100 | 74 to 92 |
| Tiles of 4 MB for 0.6 MB; later 2.4. **I had guessed that the second cache would decide,** but with 45 slots a visit, moving each variant's sums cost more | 75 | 48 to 51 |
| Vectors across diseases; no float sums kept between runs; up to 4,000 carriers listed, and their matrix by columns | 50 | 41 to 64: no gain that shows |
| Rows with 300 to 10,000 copies, from the same: normal; in the tails | 210; 2,800 | 104; 1,100 |
| A variant that only a clinic of 2,000 has: tighter rounding, and listing by batch | 7,000 | 220 |
| Up to 70% of cases uncalled, one disease: the uncalled samples' weights summed exactly | 9,600 | 1,400 |
| A site's indicator that absent batches make redundant: one check of rank for all such sets, on the first pass | 65,000 | 1,300, and then 90 |
| One disease: larger tiles, and vectors across covariates | 330 | 180 to 240 |
| The null fit in floats, ms a disease, with the compiler's time | 550 to 640 | 410 |

Gather instructions for the carriers' covariates, and huge pages, gained nothing that showed. With AVX2 a row took 63.

## What the figures missed

Each of these passed its figures and was wrong. Random designs found the first five, at about one row in 20,000 together, and an independent model tester the next four.

| Fault | Remedy |
|---|---|
| One huge outlier hid lesser ones from the draw, and then the row lacked it | A row must keep a share of the disease's spread in every direction, which falls with the draw's size |
| A lost try, with coefficients of 10⁷, was the start of the next, and the floats had drifted | Rounding goes with the whole path |
| A sample with log odds of −400 comes to life at the saddlepoint | Log odds beyond a float's range are kept, and K's figure has each member's exposure |
| Firth's leverages came from a matrix without the slight changes of weight, and made false peaks for rare dosages | That matrix is exact, and a peak that is neared slowly goes to the full fits |
| Carriers without information, beside a perfect fit of everyone else | Such rows are fitted too |
| [A site had no member in the draw](bugs/undrawn-site.md) | Draws that miss a direction are not used |
| The draw had none of the unlisted carriers, and the unseen term lacked their effect | It has that, and the draw must show about their share of V |
| A group's heavy samples were sure to be drawn, and uncalled, and nobody stood for its light ones | Only members drawn by chance count in that check |
| An outlier in a group without cases hid the group's carriers from Firth's figure | Such a disease's tails take the full fits |
| Near separation, Firth's quick fit stopped on a ridge: 3 rows in 300,000 of later random designs | Those rows take the full fits |

**My wrong guess** was that five standard errors and five unseen terms would cover what a draw misses. Both come from the members, so they say nothing where there are none. Each draw is therefore held against sums that are known exactly.

Three of these have a test in `TiersTest` that fails without its fix: the unlisted carriers on X, the group whose heavy samples are uncalled, and the outlier in a group without cases.

## Where the tests' oracle was wrong

In random designs 20913 and 21135, with `samples` at 8,000, `LogisticOracle` and the scan differed on Z in most rows. The scan was right.
Newton's method with 60 digits, written apart from both, agrees with the scan within 0.002 in all eight rows that it fitted. Two of them:

| Design, variant | Z with 60 digits | The scan's | The oracle's | Log likelihood with 60 digits | The oracle's |
|---|---|---|---|---|---|
| 20913, 22 | −10.16049 | −10.1605 | −13.57 | −398.2 | −712.4 |
| 21135, 3 | −5.42556 | −5.42555 | −8.31 | −230.1 | −740.5 |

Both designs have covariates with far outliers. The oracle's steps left one control at log odds of 70 or 95, where it has a residual and no weight, and then stopped short of the peak.
Halving the steps that lower the likelihood changed nothing. Giving a sample on the wrong side a weight of at least 10⁻⁴, in the steps alone, mended it.
`RandomDesignsTest.farOutliersOfAStrongCovariate` holds both the scan and the oracle to these two values.

## Whole scans

`genomes` with `--phenome`: 100 diseases, 6,695 variants, three workers on 8 cores, under a load of 100 to 170. This predates the checks of draws, whose cost doesn't show in the kernel: 43 to 48 µs.
Core-seconds of all processes in a later night, in alternating runs. The first row is the fixed cost, and includes reading the pieces.

| | Core-seconds | µs a row beyond the first |
|---|---|---|
| A `--min-mac` that leaves no row | 74, 75, 65 | |
| All 669,500 rows | 112, 110, 113 | 57, 52, 72: **the aim of 50 is missed** |
| `--min-mac 20`, 115,291 rows | 88, 91, 94 | 121, 139, 252, against 150 |

All 633,640 tested rows needed only a draw. In one process with a heap of 2 GB, 800 null models took 151 ms of CPU each, before the checks of draws added a pass.

| Harder designs, the kernel alone, 16 diseases, one run each | µs a row |
|---|---|
| One sex coded as controls; an outlier of 1,000; absent batches; skewed covariates | 48; 66; 76; 90 |
| 1 case in 500; a clinic; 22 levels | 97; 116; 133 |
| Dense dosages of 100 copies or more | 790 |
| Up to 70% of cases uncalled, one disease | 1,230 |

## Left

[The next entry](case-control-speed.md) has later figures, and what mended Y and hundreds of levels.

- Beside a group without cases that holds far outliers, Firth's quick fit can end on another peak than the full one. The figure for such groups is an estimate that ignores their pull on the slopes.
