# Rows from end to end, and the hard ones

**Problem.** The benchmark of a row's whole cost gave 184, 282 and 86 µs in three runs. Calls that are missing by status, hundreds of levels, dense dosages and lone phenotypes missed their targets.

Times are CPU µs a row at 500,000 samples and 20 covariates. They are of four cores of an AVX-512 machine whose other 28 were busy, and passes of the same code differ by a tenth or more.
So a small gain is given as its share of the profile.

## The benchmark

The table and the models cost 70 to 125 core-seconds, and 2 GB of `genomes` has only 6,700 variants, since nine tenths of its bytes are plain text or depths.
The shape `calls` has the same calls in bgzip alone, which is 64,000 variants a GiB. An untimed night now comes first, because the smaller size alone used to pay for compiling.

`RowBench` times one reducer on any of the hard designs. Its digest was the same with AVX2 and AVX-512.

## One reducer

Warm passes. All but the first two rows are of variants with 20 copies or more.

| | Before | After |
|---|---|---|
| All variants, 32 diseases | 41 | 37, 40 |
| All variants, one disease | 137 to 260 | 153, 176 |
| 32 diseases | 63, 66, 66 | 56, 63, 65 |
| Up to 70% of the cases uncalled, that disease alone | 2,650, 2,750, 2,900 | 1,500, 1,710 |
| The same as one of 16 | 310, 360 | 206, 206 |
| Half of the calls missing, 16 diseases | 1,250, 1,270 | 1,320, 1,350: no gain |
| Variants of two batches alone, 16 diseases | 875, 890 | 925, 1,120: no gain |
| Y, 16 diseases | 520, 580 | 680, 710, on busier cores, as the two above |
| Dense dosages, 16 diseases | 550, 690 | 365, 385 |
| Dense dosages, one disease | 3,000, 3,100, 3,300 | 2,350, 2,580 |
| 400 levels, four diseases of 3,600 cases or more | Not timed | 2,230, 2,250, 2,270 |
| 400 levels, eight diseases, the rarest with 940 cases | 28,800 to 31,500 | 20,300 to 22,400, with a change that was then taken out |

**The usual row gained a tenth at most.** Its [floor](case-control-speed.md#the-roofline) is 15, and its largest loop, at 13% of the profile, runs at three quarters of the multipliers' speed.

## What each change gained

| Change | Gain by itself |
|---|---|
| The tangent leans with the covariates; see below | Missing by status: 3,100 to 1,600. Rows that needed all samples fell from 16 in 800 to 1 |
| The uncalled are taken out sooner where the fit takes several steps | Not timed apart. In traces it replaces a try of 4,096 members that nearly always failed |
| A strip is added up in registers, and members' products go by patches of three by three | From 10.5% of all variants' profile to 6 |
| Sums of runs wait in floats, and move to doubles after 16 | From 12% to 8 over all variants; nothing that shows with 20 copies |
| Sixteen lists are fetched together before their visits | One disease: from 29% to 16 |
| Factoring finishes one row at a time, in registers | From 4.9% to 3.4 |
| Levels are taken by runs, and draws too small for any row are merged into the first that counts | Not timed apart. Predicting and adding by level took 1,100 µs with eight diseases, and take 90 with the four commoner ones |
| Dosages are unpacked, counted, searched and converted by vectors. A last vector of diseases no longer costs two | See the table |

**Leaning.** When many cases have no call, the row's intercept falls by Δ. Each μ then changes by w·G/(1 + μG), with G = e^Δ − 1, and the tangent knew only the typical μ̄.
What it left to the draw was about −wG²(μ − μ̄), and most of μ − μ̄ is linear in the covariates. So each disease keeps that regression, and the tangent adds it where |Δ| > 0.1.
Any line gives the right answer, since the quadratic part takes it exactly. The row's figure still comes from what is left, and its rounding now counts the line too.

## What failed

| Tried | Result |
|---|---|
| Odds and factors off the heap, aligned | Weighing went from 9% to 16. **I had guessed that vectors across two cache lines were the cost.** In a loop of C they add under a third |
| Tiles of a quarter of the size for common variants | Nothing |
| Huge pages | 60, 60 and 68 against 65, 67 and 68 |
| A smaller figure for levels without cases, from the part of g that the slopes explain | Three rows in 480 took the full fits, for four. The carriers in such levels really add about 8% to Firth's V. Taken out, since it loosened a guard for so little |

## From end to end

A lone linear phenotype on `calls`, between 3,873 and 38,729 variants, cost **331 and 415 µs a row, against 200.** A lone disease cost 785 in one run, with the profiler and much compiling in it, before lists were fetched ahead.

The peers ran in turns with Roost on the same two cores, at 100,000 samples, with the commands in `bench/README.md`. A later night reads what the first has kept.

| µs a row | Roost, later night | First night | REGENIE 4.1 | plink2 | The release |
|---|---|---|---|---|---|
| Calls, 1 | 1,180, 716, 929 | 1,332, 1,216, 1,592 | 3,700, 2,850, 5,150 | 81,333, 64,000, 75,000 | 154,000, 58,000, 150,000 |
| Calls, 10 | 708, 555, 891 | 617, 643, 555 | 3,250, 3,525, 3,640 | Not run | Not run |
| Dense dosages, 1 | 3,575, 4,465, 1,610 | 4,835, 7,290, 6,835 | 4,750, 3,325, 3,250 | 30,333, 53,500, 25,167 | Not run |
| Dense dosages, 10 | 373, 869, 984 | 1,386, 1,296, 915 | 2,330, 2,665, 2,410 | Not run | Not run |

**On the peers' own file of calls, Roost is only 3 to 6 times as quick as REGENIE.** [The earlier 20 times](phenome-night.md#beside-the-peers) had Roost read a file for each batch.
There a batch that lacks a variant costs one stored sum. In one merged file its samples are uncalled, so most variants have half of their calls missing, which is a hard design.

Ten diseases on dosages now pass twice REGENIE's speed on a later night. A lone one is about level with it. Its reducer takes 500 µs, so the rest is moving 200 KB a variant.

## Checks

`TierSweepTest` held **1,002,436 quick rows of 5,656 random designs** to the full fits, and none failed. 119 differed by more than the accuracy, and were accepted by `CaseControlJudge`, which allows any of Firth's peaks.

| The designs' most samples | Rows | Worst of the others, as a share of the accuracy |
|---|---|---|
| 2,000 to 5,000 | 991,578 | 0.99 |
| 12,000 | 8,575 | 0.58 |
| 60,000 and 150,000 | 2,249 | 0.42 |
| 500,000 | 34 | 0.08 |

Seven designs with a row past 0.6 were also run on the earlier code. Five gave the same worst difference. The others had 0.23 for 0.80 and 0.69 for 0.93, in rows of 10 and 14 cases that were fitted on all samples.

## Left

- **Levels without cases.** Firth's fit gives each half a case, which the quick fit only bounds. With under three cases a level, about one row in twenty then takes the full fits, at 3 s each.
  To first order such a level changes only V, by half of its weighted variance of g. One pass over the silent levels that have carriers would give that exactly.
- **A merged file** hides its batches. Stored sums for fixed stretches of slots would let a stretch without any call count as absent, as the women do on Y.
- **A lone linear phenotype** spends 65 µs on Σxxᵀ over the uncalled, in four patches where three would cover the triangle, and 14 on sorting them by slot, which pays only with several phenotypes.
  Its other sums take 95, joining 290 pieces 75, and reading and sending the kept runs about 70.

## On an idle machine

The steady benchmark, with 100 mixed phenotypes and `--min-mac 20`, alternately. `5391bc80` took 129, 153 and 146 µs a row, and `fe70d735` 135, 128 and 121. The ranges overlap, so the gain of a tenth is likely and not shown.
That is twice what one reducer takes alone, and the difference is not yet explained. An earlier try with far fewer rows gave 184, 282 and 86: the fixed part drowned them.

## Other designs that cost more

| Case | Why |
|---|---|
| Case/control on Y with sex as a covariate, where a few women have calls | Those few decide the effect of sex, so the row is fitted from all samples or in full. Set their calls to missing, or scan Y with a table of males |
| A linear phenotype that about half of the samples lack | It needs sums of its own over the samples that lack it, or over those that have it if they are fewer |
| Many uncalled samples, with many covariates | Each costs a product for every pair of covariates. That is most of a `genomes` row |
| A covariate or phenotype that varies thousands of times less among the called samples than among all; a covariate that the uncalled samples alone keep from being redundant; a nearly perfect fit | The row is fitted from the table's values, in a pass over its samples for each pair of covariates |
| A group without cases in which a sample has a far-out covariate | Rows past \|Z\| = 1.95 are fitted in full. Make that group's phenotype missing |
| A processor without fused multiply-add, from before 2013 | Java computes it in software, to the same bits |
| Thousands of small batches that each list other variants | Their sums may not fit in the heap, and are then made again whenever a batch comes or goes |
