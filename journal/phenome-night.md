# The phenome night

**Problem.** 1,000 phenotypes, 800 of them diseases, against 10⁹ variants of 500,000 samples, in two hours on 600 workers of eight cores, with a death.
Nobody had scanned that table with `--min-mac 20` in the default memory. A job has at most 100,000 [pieces](pieces.md), so each would last six minutes.

All times are of a shared AMD EPYC, under a load of 15 to 160 on 32 cores. Runs of the same code differ by a fifth or more.

## The night, scaled down

`bench/phenotypes mixed:1000` on `genomes`: 15,832 variants, 2.6 million rows, and four workers of two cores with 3 GiB a core. One run each, as Parquet, with twelve rows fitted again.

| | Seconds | Workers ready, s | Their core-seconds until then | All other CPU, µs a row | Bytes a row |
|---|---|---|---|---|---|
| Clean, on new runners | 190 | 121 to 154 | 208 each | 125 | 23.7 |
| A worker stopped at 150 s | 177 | 115 to 137 | 183 each | 110 | The same bytes |

As text, an earlier build took 176 s, and its rows were not checked. Text was checked with 400 phenotypes of 20,000 samples.

**By arithmetic,** 2.3 × 10¹¹ rows at 110 to 125 µs take 4,800 cores 88 to 100 minutes. Add a minute for the table and models, half for the finisher, and one for the death: **91 to 103 minutes.**
That leaves out the maps of the new samples and refilling the dead home, and takes every core to be busy. Against that, these blocks had 110 variants, and about a quarter of a profile was their fixed cost.
The run's pieces lasted seconds, so it shows that a death changes no byte, and not what a death costs.

**A trap.** One build ran two and a half times as slowly, and only on a cluster. In a runner that had scanned before, the compiler didn't know the class of `Floats.dotFour`'s sums after their loop, and boxed them at every step: 5 GB of garbage a second.
Storing them through a vector of a known class ended it, in three runners of three. My wrong guess was the lower thresholds for compiling. Other kernels have the same shape, so look at a runner's allocation after any change.

## One piece at a time

Short pieces now [share a pass](shared-passes.md).

Eight pieces side by side lose half of six minutes of a whole worker when it dies.

| Option | Verdict |
|---|---|
| 600,000 pieces | Six times the log, notes and extents. A piece would have 400 variants, and fetching each disease's model and draws, about 7 ms a block, would cost 17 µs a row |
| Tasks of eight slots | Changes the scheduler, priorities and memory shares, and leaves cores idle while a piece reads and writes |
| Each task's thread helps the oldest piece | Takes no more cores than slots. But threads leave as pieces end, so the last eight would take 16 minutes by arithmetic |
| **A machine's cores go to its oldest piece** | Chosen. It lies wholly inside the scan |

A block's phenotypes are cut into shares of 64 diseases or 128 linear traits. `Cores` runs each share on a thread, as many at once as the machine has slots, and the oldest piece's first.
The other pieces hold one block each and wait, which also fills every gap that the oldest leaves. So a piece of six core-minutes ends in 45 s, and a death loses one piece and a block or so of the next.
The lost pieces are run again eight times as fast too. Testers belong to the cores, so the heap holds no more of them than before. On 2.6 million rows the Parquet files were the same, byte for byte.

**The price.** A scan with few slots on a machine may use all of its cores, and then shares them with other jobs by the kernel's scheduler. Each share repeats some work for each variant, so under 128 diseases stay one share.
Pieces differ in length, since the largest jobs have four sampled keys for each. The longest will lose more than a minute.

## Blocks and notes

| Change | Gain by itself |
|---|---|
| `--min-mac` tested a first block of 16 variants in each piece, to learn that every phenotype has a call. Now those variants' calls are only looked at | One pass over all models a piece. It was 13% of a profile's samples, with pieces of 150 variants |
| Parquet's waiting rows and the sums share an eighth of a task's memory, where each had a sixteenth | Blocks of 1,900 variants for 1,170, by arithmetic. A block's fixed cost is then under 4 µs a row, whether models are on the heap or in files |
| The summary's passes over the phenotypes are parallel | They took 8 s on one core, after everything else had ended |
| A note's counts are put kind by kind and compressed, and calls are no longer counted | A made-up note of this night has 10 KB for 28, most of it the bins of the inflation |

Adding up notes in the joins was not built. The finisher still reads 1 GB, and adds it up in 15 s. Joins would spare it that, but not the log.

## The table and the models

In one process with a default worker's heap, seconds and core-seconds, one run each:

| 1,000 phenotypes | Before, eight cores | After, six cores |
|---|---|---|
| Reading and checking 1.9 GB | 12.7; 72 | 12.4; 53 |
| Matching the samples | 2.2; 6 | 0.8; 3 |
| Covariates and models | 41.1; 276 | 32.5; 162 |

A disease's column was read to its end twice, in search of a third value. It now knows its values when it is packed. Linear models are fitted beside the diseases'. Most of the last row's gain is the kernel's.

**Fitting once for the cluster was not built.** The models come to 3 GB, more than the table. Each worker would need 15 s to write them, after a stage of its own and three stored copies, to save 25 s.
That is at best 0.2% of the night. Parsing once is the same: 0.8 GB in binary, to save 10 s that already pass beside the maps.

A holder that is alone in its rack no longer stages through its own cache, which wrote the table a second time. In a rack of 30 the cache holds a thirtieth of it on each worker, so that was only ever a cost of small clusters.

**Ten phenotypes,** as in a follow-up, take 1.9 to 2.8 s on six warm cores: 0.5 to 0.9 for the table, 0.5 for the covariates, and the rest for the models. A new process takes 7.4 s.
With two cores a worker, a whole scan of one region took 3.6 to 5.6 s.

## Output

A row costs 0.3 µs to print and 1.0 to 1.2 µs as Parquet, on one warm thread. I had expected more, and left both alone.

| Bytes a row, by pyarrow on this scan's rows | Dictionary | Plain | Deltas |
|---|---|---|---|
| OBS_CT | 2.69 | 2.17 | 2.13 |
| MAC | 1.47 | 1.25 | |
| CASE_CT | 2.20 | 2.00 | 1.91 |

The first two are now plain. zstd's levels 2 to 7 gained under 4% on any column but the counts. Numbers could lose another bit or two where their first digit is small, but would then be further than 10⁻⁶ from the text's.

**A lookup** in `PhenomeResult`, at the end of a full group, took 1.37 to 1.41 s and now takes 1.09 to 1.15, of which 0.3 is any command's start. Pages before the row are skipped, the first part's row groups are not built,
and zstd is loaded while the client connects; these were not timed apart. What is left is flat: listing 2,000 parts, two long footers, eleven short ones, and code that runs once. Without the optimising compiler it is a tenth quicker, which exports can't afford.

## Beside the peers

On `genomes` with 100,000 samples, since REGENIE's null fits are slow at 500,000. The peers ran on one thread, 40 minutes before Roost and not in turns with it.
On eight threads REGENIE spent most of its CPU spinning in OpenBLAS, and seemed twenty times as dear for each sample. Its figures are its own times for its blocks; the others are differences between two sizes.
Roost's calls are later nights of VCF, and its dosages first scans of the peers' PGEN, with decoding and the shuffle. Its first runs at 1 and 10 include compiling in the smaller size, and mean nothing.

| µs of a core for a row | Roost | REGENIE 4.1, approximate Firth | plink2's `--glm` |
|---|---|---|---|
| Calls, 1 disease | −17, 76, 115; with the fixed part 336, 268, 261 | 3,133, 2,925, 3,117 | 69,900, 48,750, 60,600 |
| Calls, 10 | 13, 102, 86; with the fixed part 180, 126, 113 | 2,698, 2,608, 2,320 | 56,600, 57,275, 57,525 |
| Calls, 100 | 85, 82, 86 | 2,490, 2,336, 2,508 | Not run |
| Dense dosages, 1 | 3,245, 4,370, 4,660 | 2,592, 2,917, 2,833 | 27,000, 24,650, 22,450 |
| Dense dosages, 10 | −1,811, 1,010, 1,144 | 2,830, 3,000, 2,150 | 22,375, 22,225, 23,350 |
| Dense dosages, 100 | 361, 195 | 2,326, 1,946, 2,210 | Not run |

So calls are over 20 times as quick as REGENIE's. Dosages are 5 times as quick at 100 diseases and 1.9 at ten, and **a lone disease is up to 1.8 times as slow.**

## Left

- A lone disease on dosages. Decoding and the shuffle are about half of it, and the reducer lists every sample as a carrier.
- 100 diseases cost as much a row as ten, on a cohort whose pieces have 180 variants. `ScanCost` probably puts a disease's start too low below 500,000 samples.
- A death during pieces of minutes, on workers of eight cores, has not been timed.
