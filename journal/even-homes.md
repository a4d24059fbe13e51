# Even homes, and what else ended the nights on 600 workers late

Follows the second run in [six-hundred-workers.md](six-hundred-workers.md). Its attempts' timelines were lost, so the causes are inferred from the machines' counters in `bench/results/mixed-200-machines-again.jsonl`.
Local figures are from 32 cores under a load of 60 to 140, with three workers that each kept about as much as one of the 600. No change here was timed by itself on many machines.

## The tail: uneven homes

With nothing new, the median machine read 587 MB and the fullest 858. Locally, three homes had 51, 63 and 111 MB.

The partitions come from the sample, with 55 windows for each home. About a tenth of the bytes are bgzip with GT alone, and give twenty times the output of the others. So a window's weight is mostly luck, and 55 are worth 12.

| Option | Verdict |
|---|---|
| 120 windows for each home | The fullest has 1.68 shares, and the first night pays about 2.7 s more for the seeks |
| More windows in compressed files | Names don't tell which have GT alone |
| Choose homes after the first maps | With four partitions each, a home's could not be neighbours, and most pieces would cross racks |
| Move partitions on later nights | See the next section |
| **Weigh a window by the mean of its neighbours in key order** | Chosen. It reads nothing more |

`Yields` averages over as many neighbours as best predict a window that is left out. That is all of them for pure luck, and two where formats change only along the keys.

Shares of the fullest home, as the mean of twelve draws in a model:

| The true density of output | 600 homes, before | After | 12 homes of 150 windows, before | After |
|---|---|---|---|---|
| Even | 2.10 | 1.47 | 1.35 | 1.16 |
| A hump of 15 times | 2.23 | 1.59 | 1.35 | 1.28 |
| Eight times in a 500th of the keys | 2.38 | 2.09 | 1.34 | 1.23 |
| Ten times in the last tenth | 3.65 | 2.34 | 1.65 | 1.52 |

In the even case, the fullest machine of three homes goes from 1.48 shares to 1.23. The run had 1.46. What remains is the luck of where windows fall.

On the three local workers, with 120, 150 and 180 windows, the fullest home went from 106, 101 and 113 MB to 77, 105 and 81, where a share is 75. All rows were those of `--no-reuse`.
With so few windows the choice of neighbours is itself noisy. Preferring more of them helped an even density by 4%, and cost a step 10%.

My first plan was to cut the keys into stretches at significant steps, and level each. By arithmetic that is worse than no smoothing on a hump, and it misses a short dense stretch. A plain moving mean misses that too, so it is held near the mean of 33 windows.

## The later night's tail: a refill

In its last 8 s the disks were idle, and about 35 MB crossed racks every 2 s, which is two machines' links. Two machines had been taken for cut off in the first night, so their six workers kept nothing.
The later night moved two partitions to each, and those machines received 188 and 139 MB. That relieved only half of the homes that had five.

Partitions now move only when at least one worker in 32 is short of them. Until then, those workers take pieces from their rack mates.

**Wrong guesses:** TCP's back-off on full links, and the shared pass waiting for a home.

## The wait after the last map

| Seconds into the later night | What the counters show |
|---|---|
| 10 to 14.5 | The last round of 360,000 pulls, on nearly full cores, while the first night's runs are still being saved |
| 14.5 to about 18 | Little. This should be the gatherer, which opens 200 headers on other machines |
| 18 to 21 | 600 runners fetch the gathered file and match it with the table, and the disks idle |

- A runner's first reducers now start reading their partition before they are made, as follow-ups did. By arithmetic that is about one piece in seven.
- Cutting parts into pieces searched the parts' starts for each of 400,000 keys. It now searches the keys for each start.

Reading the runs into the page cache during this wait could gain 4 s of such a night, but the gatherer's small reads would queue behind it. It was not built.

**Tried and dropped:** runners' start-up cache has no class of TLS. With a greeting at each runner's start it had, but a first encrypted call, with both its ends, then cost 1.21 to 1.28 core-seconds for 1.31 to 1.47.

## 119 GB read, where 78 are kept

Locally, with the runs dropped from the page cache, workers read 243 MB for runs of 230, and 256 in two earlier runs. So the engine adds 6 to 11%, for tables of origins and the index's steps.

| By arithmetic | GB |
|---|---|
| Runs of about 72 GB, and a tenth | 79 |
| 600 copies of the table, since the benchmark empties the page cache | 16 |
| Scrubbers on idle disks, at 2 GB a second, before the job and in its tail | 13 |
| Not explained. Backups of pieces are part of it | 11 |

So nothing was changed for this. A shorter tail leaves the scrubbers less time.

## Follow-ups

| Of a follow-up with ten phenotypes of 200,000 samples | Seconds | Core-seconds |
|---|---|---|
| The command, without TLS | 0.8 | 0.85 to 1.1 |
| Copying and reading the table | 0.4 | |
| The reduce | 2.3 | 4, of which 54% test rows and 23% fit the models |
| The finisher, and all waits for the log | 0.15 | |

Twenty commands shared the driver's two cores, so their own CPU alone explains the 7 to 9 s of twenty at once. A third of it went to compiling.

| Four runs each | Core-seconds | |
|---|---|---|
| Before | 0.81 to 0.86 | |
| Only the quick compiler | 0.48 to 0.66 | Would cost `cat` the AES instructions |
| Only the interpreter | 0.57 to 0.64 | |
| **The quick compiler ten times later** | 0.61 to 0.70 | Chosen |

So twenty commands still need 6 s of two cores. The rest is in the scan's kernels.

## Left

Each of these has its plan in [outlines.md](outlines.md#what-is-left) or [catalogue.md](catalogue.md#what-is-left), and none was built: one manifest for each source, splitting a crowded partition, and keys in boundaries.

- The gatherer could take the headers that it knows from the last generation's file.
- Partitions could move after a job, where no reduce waits for them. They could then move by their bytes, which would even the homes out for good.
