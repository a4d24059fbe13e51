# The real night on separate machines, with cheaper rows

**The question.** One machine has no capped disks or links, and its four workers share one memory. Once a row is cheaper, do a real worker's cores still set the night's time, or does its output wait for the uplink? And what does a silent death cost then?
Eight workers in four racks are the fewest that give each rack a mate, and each block racks to choose from.

## The method

Eight AMD EPYC machines of eight cores with AVX-512 were the workers, and a ninth had the metadata nodes. Disks were capped at 190 MiB/s and 250 operations a second, and links between racks at 40 MiB/s a machine. The nodes had just started.
Each version loaded the same diverse cohort and fitted its own model. The night writes 120.6 million rows, a twenty-fifth of a real worker's for each. The versions ran one after the other, once each, and the hosts took 3 to 6% of the cores' time.

```sh
bench/run real-load --seed 97 --real-rows 15000000 --disk-mib-s 190 --link-mib-s 40 ...
bench/run real-night real-death --seed 97 --real-rows 15000000 --disk-mib-s 190 --link-mib-s 40 ...
```

## Results

| Seconds | The night | The workers' CPU | With a silent death | Which came at | `roost verify` |
|---|---|---|---|---|---|
| The release, `82908b40` | 302 | 14,354 | 289 | 220 | Passed |
| `7a6cc3d7` | 262 | 11,898 | 317 | 167 | **Failed:** [BETA and SE were 4.7% too large](bugs/linkage-passed-for-kinship.md) |
| `e8fa2740`, with that fixed | 267 | 11,153 | 299 | 162 | Passed |

Each death gave its version's bytes. The limit is about 40 s, which the links need for the 13 GB that cross racks. The cores need 15 s for the rows, at 8 µs each, and 11 for the table and the models.

| `7a6cc3d7` | From | Half | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Check the table | 0 | | 18 | 34% | 46% | 39% | 40% | One task, while the others copy and parse it too |
| New samples | 18 | 26 | 35 | 26% | 17% | 18% | 64% | One worker took 8 s longer |
| Predictions | 35 | 49 | 51 | 33% | 23% | 25% | 52% | |
| Check the model | 52 | | 58 | 13% | 9% | 22% | 73% | One task |
| Tests | 58 | 243 | 259 | 83% | 11% | 21% | 16% | A last piece of 57 s |
| Finish | 259 | | 260 | 7% | 1% | 4% | 90% | One task |

With eight workers, 90% of them is the last.

**The cores still set the time.** The links were a fifth full in the tests. For the first 40 s of those the cores were only 60% busy, probably with null models and compiling, and then 95%.
By arithmetic, a real worker's night takes 70 to 72 minutes if those 40 s don't grow with the rows, and 86 to 88 if they do. The release's takes 88 or 104. [With AVX2 on one machine](where-the-time-goes.md#calls), the gain did not show.

| Path | Rows | µs for each of the night's rows |
|---|---|---|
| Diseases' sums and first step | 96.1 million | 39 |
| Linear rows | 24.6 million | 6.4 |
| Their tails | 1.4 million | 8.7 |
| Second tier | 974,000 | 5.5 |
| Exact hits, 25 ms each | 20,699 | 4.3 |
| Diseases' tails | 4.7 million | 1.8 |
| **All** | | **65** |

**A death now costs more.** It added 56 and 31 s, where the release's night was no longer for it. In the first, the cores fell from 70% busy to 10% over the last 75 s, and one piece ran for 122 s. [The longer pieces](around-the-kernels.md#the-real-nights-passes) are the likely cause: this night has 120, and the release's 408. ([The timelines later showed other causes](bugs/pieces-divided-for-their-turns.md).)
That is within the two minutes that a death may cost, but it takes away the whole gain of so short a night. Even without a death, `e8fa2740`'s cores were under 60% busy for its last 35 s.
