# Merged files, and a loop that was slow only in runners

**Problem.** On one merged PGEN of calls, Roost was [3 to 6 times as quick as REGENIE](hard-rows.md#from-end-to-end), for a target of 10.
A batch that lacks a variant is a long run of missing calls there, so a usual variant had half of its samples uncalled.

Visiting them was a quarter of a lone row. With ten diseases it was only a tenth: the draw had to stand for the uncalled half, so draws grew, and a fifth of the time went to taking the uncalled out one by one.

## Options

| Option | Verdict |
|---|---|
| Find the batches in the maps, and treat them as files | A row's bytes would depend on other variants. Not built |
| Stored sums for fixed stretches of slots | Stretches of 256 double a disease's memory. By arithmetic their ragged ends still leave 12,000 uncalled samples in 100,000, where the batches have 1,000. Not built |
| **Running sums, stopped at each variant's own bounds** | Chosen. It stores nothing, and has no ragged ends. Each block of variants pays one pass over the samples for each phenotype |

A variant whose uncalled samples lie mostly in long gaps covers only the *spans* between them. A span's sums are the difference of two running sums in doubles.
Those always start at the first slot and take the slots in order, so it doesn't matter where other variants stop them.

The difference holds only the roundings made inside the span and at its bounds. A case/control row adds that many to the figure of its totals. A linear row's bound already allowed one for every slot, and a gap spares more than its bounds add.

## What each change gained

CPU µs a row in one reducer, in warm passes of `RowBench` with 100,000 samples in one file. The machine's other cores were overloaded, and passes differ by a fifth.

| Change | Before | After |
|---|---|---|
| Spans, ten diseases. Separate files take 125 to 141 | 700, 658, 737 | 147, 132, 116 |
| Spans, one disease | 595, 613, 553 | 195, 154, 125 |
| A variant's gathered carriers are let go after its last disease. Missing by status, at 500,000 samples | The collector had 10% | 4 to 6% |
| Blocks shrink with the cohort. Dense dosages, in pieces of 200 variants | Clearing and collecting had 21% | 15% |

Two more were timed only together with the mended loop below:

- Σrx comes from the product that makes Σwxxᵀ, with r/w in the genotype's unused column. Its own loop had up to 8% of the profile.
- A scan states a larger cost for starting a piece. A piece of 0.2 s cost the workers and the five metadata nodes another 0.1 s, and 12,000 variants had 70 pieces.

Rows without spans kept their digest.

## In real runners

`RowBench` gave 150 µs a row where a cluster took 690. **I had guessed at the many short pieces,** which explain 20.
A profile of the runners showed that `SampleSquares.addPatch` [boxed its sums](cold-runners.md#a-loops-sum-can-stay-boxed) there, and had 54% of the time. It never did in `RowBench`.
I had just changed that loop, and don't know whether it did so before. A later night of 120,000 rows went from 76 core-seconds in the runners to 25.

So profile a changed vector loop in runners too, by adding the profiler's agent to a copy's `runner.options`. Warm scans of one disease, one linear phenotype and 40 mixed ones then showed no boxed vector.

## What failed

| Tried | Result |
|---|---|
| Reading a little of each uncalled sample's covariates ahead | Fetching went from 18% to 17 where calls are missing by status, and from 17% to 13 on the merged file. No row was measurably quicker. Taken out |
| Huge pages | 96 to 134 against 115 to 125 on the merged file, and slower where calls are missing by status |

## Checks

`TierSweepTest -Dmerged=true` held 12,033 quick rows of 148 random designs, of up to 6,000 samples, to the full fits. None failed. One was left to the judge of Firth's peaks, and the worst other used half of the accuracy.
Only about one of its variants in seven lacks whole batches. `MergedFileTest` compares merged with separate files.

## Beside REGENIE

Commit `623e9811`, 100,000 samples in one PGEN, with the data and functions of `bench/phenotypes`. Roost's figure is the CPU of all processes between two sizes, on three warm workers of one core each.
REGENIE's is the time of its blocks, on a fourth core at the same time, and not in turns. Its last figures for calls at 1 and 10 are from just before the series. At 100 phenotypes it ran once, since its null fits take six minutes.
The first row was made again in numpy, and each scan's rows of the first disease were the same in all runs.

| µs a row | Later night | First night | REGENIE 4.1 | Its best over the worst later; first night |
|---|---|---|---|---|
| Calls, 1 | 441, 282, 350 | 628, 565, 568 | 5,995, 6,108, 6,468, 4,620 | 10.5; 7.4 |
| Calls, 10 | 267, 219, 245 | 284, 235, 293 | 4,247, 5,032, 5,029, 2,726 | 10.2; 9.3 |
| Calls, 100 | 270, 253, 214 | 301, 265, 307 | 3,926 | 14.5; 12.8 |
| Dense dosages, 1 | 3,593, 3,925, 2,461 | 6,279, 6,675, 4,125 | 5,825, 5,055, 3,992 | 1.0; 0.6 |
| Dense dosages, 10 | 857, 762, 909 | 1,448, 1,452, 1,416 | 4,900, 6,300, 5,596 | 5.4; 3.4 |
| Dense dosages, 100 | 500, 460, 402 | 364, 534, 393 | 5,579 | 11.2; 10.4 |

The machine's load was 220 to 700 on 32 cores, which slowed both programs. On quieter days REGENIE took 2,850 for one disease, and against that the worst later night is only 6.5 times as quick.
So calls meet the target of 10 on a later night in this sitting, and a first night misses it at 1 and 10 phenotypes. Dosages meet their 2 except for a lone disease.

## Left

- **Lone phenotypes** at 500,000 samples gained nothing. A linear row spends 31% on Σxxᵀ over the uncalled, 11% on Σrx, 9% on decoding them and 7% on sorting them by slot. A disease spends 25% on its sums, and 10% on marking the uncalled for a draw that looks at few of them.
- **Lone dense dosages** move 200 KB a variant through the shuffle, and take 600 KB as lists. A form without slots would save about a fifth of the reducer, which is itself a quarter of a later night.
- **Interleaved batches** have no long gaps, and cost what half-missing calls do. So does a merged file with hundreds of levels that cut across its batches, since slots go by level.
- **A cold runner** spends 7 core-seconds in the optimising compiler, and 3 on vector code that waits for it.
