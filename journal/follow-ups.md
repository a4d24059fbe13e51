# Follow-ups, the fixed cost and the tail

Follows [six-hundred-workers.md](six-hundred-workers.md). All figures here are from a shared AMD EPYC under a load of 15 to 460 on 32 cores, so trust the bytes and core-seconds more than the seconds.

## Where a follow-up runs

**Problem.** A follow-up took 7.5 to 22 s, and 55 MB of table crossed racks. The table has only 27 MB: it went to the region's home, and then again to whichever worker got the finisher.

| Option, on links of 8.4 MiB/s | Crosses racks | Verdict |
|---|---|---|
| At the home, with the finisher there too | 27 MB, 3.1 s | Kept for regions that are larger than the table |
| The chosen columns in binary | About 13 MB, 1.5 s, after three stored copies | Needs a phase of its own. Not built |
| **Beside the table** | The region, 4 to 8 MB | Chosen |

`FollowUp` picks the least busy machine in a rack that has the table, since tables that were put one after another share a block. Homes copy no references until they get a task.

Fifteen workers of two slots, with Roost's throttles at 42 MiB/s a disk and 8 MiB/s a rack; 200,000 samples, ten phenotypes, and regions of 203 variants and 3.9 MB. The runs were not alternated.

| | Load | Seconds for the command | Across racks |
|---|---|---|---|
| Before, 8 in a row, on runners that had tested no disease | 16 | 6.5 to 10.2 | 27 MB in six of them |
| Beside the table, 8 in a row | 250 | 3.8 to 6.7 | At most 3.9 MB |
| Also fetching the region while the models are fitted, 10 in a row | 96 | 3.0 to 4.4 | The same |
| 20 at once | 67 | 4.7 to 8.5 | |
| Beside a night of 100 phenotypes, 4 in a row | 167 | 4.5 to 10.6 | |

So the target of 3 s is missed here. Of a usual run, 0.7 s is the command's start, 1.27 the copy of the table, 0.3 its parse, 1.7 to 2 the reduce, and 0.1 the finisher.
Half of the copy is the throttle's charge for a write that a real kernel defers. Fetching early should save 0.45 s, which the noise hid.

Two more changes came from reading alone. A piece of such a job lasts at least a second, since each has its own synced write. And the job no longer waits for the slowest of all workers to say what it keeps, once its own homes have.

**Bytes read** are not settled. The other workers' processes read 10.4 MB for a region of 3.9, but that count includes sockets, the sample lists and the output's copies.

## Named variants

`--condition`, and `--sets` with `--region`, could read only the named places, but [such a name may be an ID elsewhere](bugs/names-that-spell-a-place.md).
The maps now count IDs that spell another place. A first stage sees that count, and narrows the next one if it is 0.

**My wrong guess** was that this stage would cost only itself, 0.9 s. But only a job's first stage starts from the catalogue. Each later one plans all files and runs every map to adopt its output, which took 4 s for 265 maps.
By arithmetic that is about 45 s at 30 million files, against 170 s for reading all that is kept. On a small cohort it gains nothing.
The same stage before `--model`, to skip the new samples' stage when there are none, would have cost more than it saved, and was dropped.

## Fitting each model once

| Core-seconds in one process | Table | Covariates and models |
|---|---|---|
| 100 phenotypes of 200,000, in a new JVM without a start-up cache | 2.9 to 3.3 | 11 to 12 |
| The third time | 1.2 to 1.4 | 3.9 to 4.3 |
| The same with loops in place of streams over the samples | 1.3 to 1.5 | 3.7 to 4.0 |
| 1,000 of 500,000, in a new JVM with a heap of 12 GiB | 52 | 154 |

So most of the 35 s on 600 workers was probably cold code, on two thirds of a core each. Lower thresholds for compiling the table's code gained nothing.

Newton's steps are about a fifth of the table and models together. The rest makes each sample's odds, draws and sums, which every worker needs whoever found the coefficients.
Sharing those would thus save about 5 s of 26 on eight cores, and put a stage in front. Sharing whole models [costs as much as it saves](phenome-night.md#the-table-and-the-models). Neither was built.

## The tail

In the tail on 600 workers, only half of the bytes sent across racks arrived. The scheduler emptied one home's queue to all idle workers before it looked at the next, so a few links had all the traffic.
It also took a worker's first piece, with its 47 s of models, for a usual one.

Now the longest queue gives first, a home sends other racks one piece at a time, and first pieces have a pace of their own. `PiecesAwayTest` shows the rules, but their gain was not measured.
A simulated death at 80% of 311 s on twelve workers now ends at 318 s, for 322.

**The resets** were not reproduced, and their text is lost. The likeliest cause: a home ended a remote reducer's stream after 6 s without an answer to its pings, which share that machine's overflowing queue.
Bytes that the reader takes now count as life, pings are more frequent, and the home logs when it ends a stream.

## One variant of a result

Without the optimising compiler, a lookup in `PhenomeResult` takes 1.9 to 2.1 core-seconds for 3.5 to 3.8. The first part's footer is now also read beside the search.
With both, six runs in turns under a load of 190 took 1.7 to 2.8 s for 2.5 to 4.2. That ratio would make the idle machine's 1.1 s about 0.8.

## Left

[follow-ups-with-predictions.md](follow-ups-with-predictions.md) has since let later stages start from the catalogue, and says what remains.
