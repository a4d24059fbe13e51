# Where the time goes

## The questions

One machine can't answer these. It has the memory for four real workers, one disk, and no handshakes among hundreds.

1. **On 600 workers:** which of a first and a later night's fixed costs are left, and do analysts get their answers in time at the target's rates, also through a worker's and the leader's death? Why does a small buffer fail attempts? Twelve machines come first, for the costs that don't grow with the workers.
2. **On tens of real workers:** does the real night keep every machine's cores busy to its end, with a crowded region and with a death?
3. **On 2,000 workers:** what grows with the square of the workers, and does the leader keep up?
4. **On 600 workers again:** are the leader's memory, the false verdicts on slow workers and the loaders' wait mended where they showed? What do the leader's death and a machine's cost beside one follow-up a second?

## The method

`bench/run` reads every attempt's start and end from the job's timeline, and every machine's cores, disk and link from its kernel, in steps of 2 s.
*Half*, *90%* and *last* are the seconds at which so many workers had ended their last attempt of a phase. The shares are means over all machines, from the phase's start to its 90%.
A disk or link is busy by its share of the cap. A machine *waits* for as much of a step as its busiest device was idle, so the shares overlap. The machines are VMs whose traffic passes through tunnels on their own cores, and their speeds differ up to twofold.
Each line is one run. The records are in [bench/results](../bench/results).

## 600 workers

`117c0e37` on 200 machines of two cores, each with three workers, a disk capped at 42 MiB/s and a link to other racks of 8.4 MiB/s. The input is 1.06 TB in 30 million files, with one phenotype. Ten analysts made 1,000 reads, 200 listings and 200 closes a second throughout. All rows were right, and the three scans of the second night's input had the same bytes.

```sh
bench/run full --steps load,nights,again,late-death,follow-ups,leader --direct --shape night --seed 92 --cohort-flags='--bytes 994000000000 --files 30000000' \
  --workers-per-machine 3 --worker-flags='--memory=2200m --slots=1' --disk-mib-s 42 --link-mib-s 8.4 ...
```

The disks set the limits. A first night reads its input in 120 s and then its runs in 9. A later one reads the runs and 2% of the input in 12 s.

| Night: seconds; limit | Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **First, cold: 218; 129** | Plan | 0 | | | 7.5 | | | | | One machine's work |
| | Sample | 7.5 | 9.6 | 9.7 | 14 | 49% | 37% | 0% | 32% | One task checks the table |
| | Maps | 15 | 143 | 156 | 190 | 68% | 89% | 35% | 7% | The job dropped 14 sound workers, and ran their 124 maps again |
| | Reduces | 160 | 181 | 186 | 217 | 71% | 20% | 23% | 22% | They waited for those workers' partitions to be refilled |
| **Later: 158; 12** | Check | 0.5 | | | 4.5 | 41% | 41% | 7% | 49% | One task |
| | Maps | 4.6 | 9.6 | 104 | 143 | 41% | 43% | 5% | 48% | Maps waited 20 to 60 s for one swamped machine, and seven workers were dropped |
| | Reduces | 108 | 121 | 126 | 156 | 45% | 48% | 25% | 33% | Refills again |
| **Nothing new: 72; 9** | Maps | 2.9 | 5.0 | 6.1 | 68 | 40% | 25% | 9% | 43% | One more worker was dropped |
| | Reduces | 12 | 36 | 44 | 70 | 36% | 40% | 45% | 33% | Partitions moved back to the workers that had lost them |
| **First, warm, a machine dies at 126 s: 188; 130** | Maps | 7.7 | 132 | 134 | 137 | 47% | 96% | 36% | 3% | The dead machine's 66 maps |
| | Reduces | 141 | 150 | 155 | 187 | 52% | 21% | 38% | 34% | One piece took 40 s, over a link that repair had filled |

**It is the tail.** Half of the workers were on time in every night, and much of the later nights' disk time was scrubbing. The release before took 45 s for a later night, so the new rules for slow workers had made it worse. [The causes and the fixes](nights-on-600-workers.md) have their own entry.

| Median and worst minute's p99, ms | Read | Listing | Close |
|---|---|---|---|
| Beside the load, at 50,000 files a second | 33; 32,193 | 23; 25,365 | 90; 5,118 |
| First night, cold | 27; 1,402 | 13; 130 | 157; 9,805 |
| Later night | 20; 2,588 | 12; 1,525 | 119; 1,492 |
| First night with the death | 23; 272 | 12; 149 | 115; 1,290 |

- **6,351 calls failed beside the load.** Followers [fell behind](lagging-followers.md), and reads waited for them.
- **The leader's death ended the run.** With one follow-up a second, [each new leader ran out of memory](bugs/follow-ups-fill-the-leader.md). So that step has no time, and the small buffer was not run.
- On twelve such machines, a first night took 42 s for one read of 24, and a later one 16. The leader's death amid the maps cost 4 s, and no call waited over 5.4 s. A machine's death cost 34 s, since [repair filled the links](repair-on-full-links.md).

## The real night, first try

`5e3de468` on 20 machines of eight cores with AVX2 alone, with 1,000 phenotypes, 500,000 samples and 2.2 million variants. **It was stopped after 560 s, with 16% of its rows done.** That is about 700 µs a row, with the cores over 90% busy, where one machine with AVX-512 took 60.

The profile had no one hot spot, but 12 to 22% in the collector. The runners' start-up cache held the compiler's profiles of the machine that had built the archive, so on other vectors the kernels were compiled for the wrong classes. No run on one machine could have shown that.

Its tests began only at 156 s. The stage for new samples took 132 s of that, since the job dropped one sound worker, spared two more, and decoded again. The fit took 229 s with the cores 21% busy: two blocks on one core each for 124 s, and a finisher of 22 s.

## 2,000 workers

`e8f372b0`, with the fixes above, on 100 machines of eight cores. Each had twenty workers, a disk capped at 50 MiB/s and a link of 25 MiB/s. TLS was off. The input is 450 GB in 2 million files, so one read takes 86 s. **So this shows 2,000 workers, but not their 300 million files,** and a machine has twenty times a real one's connections: 79,000.
250 machines of four cores were not to be had.

```sh
bench/run load full --steps nights,follow-ups,leader,late-death --direct --shape night --seed 94 --cohort-flags='--bytes 440000000000 --files 2000000' \
  --workers-per-machine 20 --worker-flags='--memory=1400m --slots=1' --disk-mib-s 50 --link-mib-s 25 --tls off --limit 300 ...
```

| Night: seconds; limit | Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **First, cold: cancelled at 301 with 98% of its parts; 93** | Sample | 3.9 | 10 | 10 | 17 | 52% | 69% | 4% | 19% | One task checks the table |
| | Maps | 18 | 150 | 257 | 268 | 66% | 72% | 20% | 13% | Three machines were swamped, and 1,356 maps ran again |
| | Reduces | 232 | 261 | 266 | | 79% | 38% | 17% | 11% | Refills. One machine had by then stopped answering for good |
| **Later, without that machine: 219; 9** | Check | 0.8 | | | 14 | 51% | 62% | 9% | 18% | One task, while 2,000 runners read the table |
| | Maps | 14 | 26 | 28 | 176 | 73% | 18% | 13% | 27% | A second machine faded away, and 184 maps ran again |
| | Reduces | 101 | 172 | 211 | 216 | 26% | 24% | 16% | 62% | Homes waited for its output |

The later night's rows were right. No analyst's call failed in either night, but the worst minutes' p99 were 5 to 11 s. The scheduler's thread was 41% busy in the first night, and 77% at its peak. The leader used 1.8 GB.

**X1 is missed, and the planned deaths were not reached.** My own limit of 300 s cancelled the first night. Once follow-ups began at one a second, two more machines went silent, `job list` took over a minute, and I ended the run.
The machines' tunnels took over a core each, so I can't tell how much of that is Roost's. But its part is the square: every home pulls from every source, and every job, even a follow-up, asks every worker what it has kept.

Two false starts cost half of the run:

- **A load of 10 million files failed.** Eight of its hundred loaders gave up after 30 s in their owner's queue, with the analysts at 3,300 reads a second and the leader's tunnel full. A change now waits five minutes for its turn. The second load had its loaders start over 40 s, and no analysts.
- `status` called 151 workers' disks slow, since twenty share each. The benchmark waited for it to exit 0.

## The real night

`d3c7a264` on 20 machines of eight cores with AVX-512, in four racks. Disks were capped at 190 MiB/s and 250 operations a second, and links between racks at 40 MiB/s a machine, which is a real worker's share. The workers had their default memory, and had just started.
The night has 1,000 phenotypes, 500,000 samples, a model, 2% new samples and 1% withdrawn, and writes 302 million rows of 1.33 million variants. **That is a thirtieth of the real workers, each with a twenty-fifth of its real rows.** The whole night needs 4,800 cores for an hour, which were not to be had.

```sh
bench/run real-load --seed 95 --real-rows 15000000 --disk-mib-s 190 --link-mib-s 40 ...
bench/run real-night real-death --seed 95 --real-rows 15000000 --disk-mib-s 190 --link-mib-s 40 ...
```

**It took 232 s, and the limit is about 20.** The links need that long for the 17 GB of table, predictions and output that cross racks. The cores need about 6 s for the rows' bare products and exact hits, at 3.4 µs a row by arithmetic, and 11 s to inflate the table and fit a contig's models.

| Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Check the table | 0.1 | | | 17 | 35% | 44% | 16% | 48% | One task, while the others copy and parse it too |
| New samples: maps | 17 | 18 | 18 | 19 | 40% | 42% | 11% | 42% | |
| Their reduces and finisher | 20 | 25 | 27 | 29 | 31% | 16% | 8% | 64% | A machine with three quarters of the usual pace, and then one task |
| Predictions | 29 | 39 | 44 | 45 | 19% | 19% | 9% | 66% | Their first eight tasks took 15 s, for a usual 8. Probably staging |
| Check the model | 45 | | | 51 | 13% | 19% | 23% | 66% | One task |
| Tests | 51 | 209 | 225 | 228 | 84% | 8% | 15% | 16% | Pieces of up to 68 s, where 17 is usual. 14 were divided |
| Finish | 228 | | | 230 | 3% | 0% | 1% | 97% | One task |

**The machines were busy.** From 84 s to 208 s the cores were 95% full, and no machine used 8% more CPU than the median. All processes took 86 µs a row, with the fixed costs and the tunnels.
By arithmetic, a real worker's 383 million rows take 76 minutes if the whole phase of tests grows with them. Its first 30 s are probably null models, which don't grow, and without them it is 64.

`roost verify` passed. The night had 153,380 hits, 48,428 of them of diseases, and 16,256 of those in the crowded region.
**With the busiest machine silent from 171 s, it took 247 s and gave the same bytes.** That night had no new samples left to decode. Half of the workers were done at 210 s, 90% at 229 and the last at 243. Fitting the model beforehand took 171 s, of which two blocks took 107 with the cores 7% busy.

**What stands in the way** is the cost of a row, which is about twenty times its floor. [Common calls](disease-rows.md) take 260 µs for a disease and [100 for a linear phenotype](linear-rows-and-memory.md), and those entries have the profiles. The 51 s before the tests are mostly waiting, but only a hundredth of a real night.

## 600 workers again

`d3c7a264` on 100 machines of three cores with AVX-512, each with six workers, a disk capped at 50 MiB/s and 250 operations a second, and a link to other racks of 17 MiB/s. The input is 246 GB in a million files, a quarter of the earlier run's, so the seconds don't compare.
Ten analysts made their calls from one process. All five nights' rows were right, the four of the second night's input had the same bytes, and every file that an analyst closed in the second command was there.

```sh
flags=(--direct --shape night --seed 98 --cohort-flags='--bytes 240000000000 --files 1000000' --workers-per-machine 6 --worker-flags='--memory=1600m --slots=1' --disk-mib-s 50 --link-mib-s 17 ...)
bench/run load "${flags[@]}"
bench/run full --steps nights "${flags[@]}"
bench/run full --steps again,follow-ups,leader,late-death "${flags[@]}"
```

A first night reads its input in 47 s and its runs in 2. A later one reads the runs and 2% of the input in 3 s.

| Night: seconds; limit | Phase | From | Half | 90% | Last | Cores | Disk | Link | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **First, cold: 119; 49** | Sample | 1.8 | 5.0 | 5.2 | 8.2 | 56% | 50% | 3% | 22% | |
| | Maps | 8.7 | 60 | 61 | 64 | 81% | 96% | 24% | 3% | No tail. The reduces then waited 20 s, while two workers were spared and their partitions moved |
| | Reduces | 85 | 108 | 110 | 118 | 79% | 50% | 10% | 11% | Pieces of up to 32 s, where 2.3 is usual, on two machines. One proved sick later |
| **Later: 32; 3** | Maps | 3.7 | 11 | 12 | 15 | 78% | 39% | 7% | 19% | |
| | Reduces | 19 | 29 | 30 | 31 | 54% | 55% | 14% | 26% | No tail |
| **Nothing new, a machine lost before: 20; 2** | Reduces | 2.0 | 15 | 17 | 19 | 50% | 69% | 13% | 15% | No tail. Repair was running |
| **The same, the leader dies at 4 s: 42; 2** | Reduces | 0.8 | 32 | 33 | 33 | 28% | 36% | 6% | 54% | All waited alike. The finisher took 5 s |
| **First, warm, beside follow-ups: 129; 49** | Sample | 7.9 | 19 | 19 | 19 | 24% | 27% | 4% | 62% | The new leader was still swamped |
| | Maps | 21 | 88 | 90 | 92 | 71% | 72% | 24% | 19% | No tail. One worker was given up, and three maps ran again |
| | Reduces | 102 | 118 | 119 | 120 | 73% | 3% | 14% | 26% | No tail |

**The tails are gone, and the machines are now busy or waiting for one task.** N1 and N2 are still missed. What held:

- A hundred loaders began at once, and none gave up. The load took 196 s.
- No job went on without a live worker. Two were spared in the first night, and one on the sick machine.
- The new leader came after 3 s, and used at most 2.6 GB beside a follow-up a second.

| Median and worst minute's p99, ms | Read | Listing | Close | Follow-up | Failed calls |
|---|---|---|---|---|---|
| Idle | 14; 69 | 9; 57 | 48; 166 | 2,730; 3,821 | 0 |
| First night, cold | 466; 82,782 | 13; 59,779 | 1,100; 8,259 | | 743 |
| Nothing new, and the minute before it | 20; 806 | 13; 688 | 72; 918 | | 0 |
| The leader dies | 2,301; 52,952 | 1,989; 49,431 | 1,125; 38,728 | 41,306; 68,786 | 5,410 |
| The first night after that | 92; 33,149 | 51; 26,310 | 309; 35,332 | 41,126; 65,388 | 535 |

**A1 and A2 are missed by far.** Four things went wrong:

- **The analysts' process ran out of direct memory in the first night, and never recovered,** so the later night had next to no calls beside it. Each read that waited for a busy disk held a page of 1 MiB, and one more for each holder that it had asked. 36,000 threads stood in the allocator.
  A stream now takes its page only when bytes come. The second command had that change in the analysts' process, which then lasted through a first night, with a p99 of about 1 s once the backlog below had gone. One page for each read remains.
- **The leader's 3 s of absence cost the analysts 90 s.** Calls go on falling due, and each that waits opens a connection of its own. The new leader took 25,000, and turned reads away by owner, and the analysts' machine ran out of ports. I think that the handshakes kept the backlog alive, but I have no profile of it. A client would need to bound its calls in flight.
- **The planned death of a machine missed its night.** The benchmark finds the moment by `job list`, which did not return for 149 s. It asked for more until a page was empty, and a new job came each second. The leader now marks the last page. That fix has a test, but has not run at this size.
- **A sick machine held two jobs for minutes.** After a restart of all nodes, one machine had 50 runnable threads on its three cores, and 15% of its time stolen. A scan of 1.2 GB waited for its last part there for over a minute, with "Map output is still arriving". A home that is slow to take in its records is not spared, so **D3 is missed here.**
  I destroyed the machine. Both jobs succeeded within 10 s, and the next night needed no map. Nobody checked those two jobs' rows.

## The slices, with diverse people

Each series ran on a fresh, idle AMD EPYC machine of 32 cores, as four workers of eight. **They had AVX2 and no AVX-512,** which we couldn't choose, and the aims are for AVX-512. No run was thrown away. [The records](../bench/results/slices-1-machine.jsonl) have every one.

```sh
bench/slice calls --real --seed 401 --dir DIR --release RELEASE/bin/roost --death
bench/slice imputed --real --seed 403 --dir DIR --release RELEASE/bin/roost --death
```

The turns were taken one call at a time, by `--only`, with the release `82908b40` first. **Three turns were planned, and did not fit the time:** one pair takes a quarter of an hour. Three things differ from [the earlier slices](real-slices.md#at-full-size), so their figures don't compare:

- **The people.** Four in five share an ancestry, and the others have four far ones or are admixed. A third of the rare alleles belong to a far ancestry, a third of the linear phenotypes are skewed, and at a tenth of the sites, patients' calls fail. All those shares are my guesses at a real biobank.
- **The runners are warm,** and the same for both sizes. No scan started a new one.
- **Both versions share one load and one model,** which the release made. Preparing takes 320 to 360 s, of which that fit takes 200.

### Calls

| | 10.0 million rows: seconds; CPU | 50.3 million | µs a row | By the clock | Fixed seconds |
|---|---|---|---|---|---|
| The release, whose rows were not checked | 134.3; 3,631 | 282.8; 8,056 | 110 | 118 | 97 |
| `7a6cc3d7` | 106.4; 2,521 | 277.9; 7,860 | **133** | 136 | 64 |
| The release again, with the same bytes | | 302.2; 8,656 | | | |
| `7a6cc3d7`, and the busiest worker goes silent at 125 s | | 255.8; 6,352, with the same bytes | | | |
| On another machine: the release, which passed the check | 151.1; 3,816 | 262.6; 7,635 | 95 | 89 | 123 |
| Beside it `db581ad5`, with the fixes but no speed work, under a profiler | 188.0; 4,937 | 339.0; 9,762 | 120 | 120 | 150 |

**The aim of 35 µs is missed by nearly four times, and a row is no cheaper than in the release.** The fixed time meets its 90 s. By arithmetic the real night takes 107 minutes with AVX2, and the release's 89.
The fixes for wrong rows had made the larger size 29% longer than the release's, and the speed work won that back: it now takes 2 and 8% less, which is within the release's own range. It has 25,959 hits, 8,194 of them of diseases.
In the last two lines the larger size found its table parsed, which makes a row about 3 µs cheaper. The benchmark now prevents that.

The limit is about 24 s: 8 µs a row on 32 cores with AVX-512, by counting its products, and 11 s for the table and the models.

| `7a6cc3d7`, 50.3 million rows | From | Half | Last | Cores | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|
| Check the table | 0 | | 10 | 52% | 1% | 47% | One task, while the others parse it too |
| New samples | 10 | 13 | 14 | 30 to 65% | 0% | 35 to 70% | |
| Predictions | 14 | 21 | 21 | 77% | 0% | 23% | |
| Tests | 22 | 235 | 276 | 91% | 0% | 9% | 48 pieces of up to 194 s, where 105 is usual. 97 fragments helped, and 20 were stopped |
| Finish | 276 | | 277 | 15% | 0% | 85% | One task |

With four workers, 90% of them is the last. The shares are of all cores, by `/proc/stat`, and *disk* is their wait for it. No link is in the way on one machine.


### Imputed

This is its first run at full size. It had **one turn,** on `c661587f`, which lacks the last changes to hits, dense tails and linear rows, and the mended bound of the second step.

| | 10 million rows: seconds; CPU | 50 million | µs a row | By the clock | Fixed seconds |
|---|---|---|---|---|---|
| The release, whose rows were not checked | 156.9; 3,935 | 410.6; 11,845 | 198 | 203 | 94 |
| `c661587f` | 121.3; 2,871 | 328.1; 9,601 | **168** | 165 | 70 |
| The same, and the busiest worker goes silent at 186 s | | 347.1; 9,029, with the same bytes | | | |
| `be67c4db`, on another machine and seed, under a profiler | 164.3; 4,429 | 338.5; 9,954 | 138 | 139 | 121 |

**The aim of 80 µs is missed by twice.** The larger size has 57,551 hits, 18,379 of them of diseases. Its limit is about 35 s: 15 µs a row on 32 cores with AVX-512, and 11 s for the table and the models.

| `c661587f`, 50 million rows | From | Half | Last | Cores | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|
| Check the table | 0 | | 10 | 49% | 1% | 50% | One task, while the others parse it too |
| New samples | 10 | 13 | 14 | 53 to 60% | 0% | 40 to 47% | |
| Predictions | 14 | 22 | 22 | 77% | 0% | 23% | |
| Tests | 23 | 312 | 326 | 94% | 0% | 6% | 36 pieces of up to 297 s, where 235 is usual |
| Finish | 326 | | 327 | 9% | 0% | 91% | One task |

**The last line of the slice's runs shows how little a difference of two sizes can be trusted.** The earlier build took longer for both sizes, and yet has the cheaper row. Its smaller size was divided near its end, and the work of the fragments that were stopped counted as fixed.
In `c661587f` only the larger size was divided, and 43 of its 70 fragments were stopped. So there the same waste counts for the rows: 20 µs of the 168 lie on no path of a committed attempt.

### What each path costs

From the reports' `row_paths`, as µs for each of the larger size's rows. The two columns of a slice ran on different machines, and the imputed ones had different seeds.

| | Calls: `db581ad5` | `7a6cc3d7` | Imputed: `be67c4db` | `c661587f` | What changed it |
|---|---|---|---|---|---|
| Diseases' sums and first step | 76 | 73 | 66 | 66 | [Lanes](disease-lanes.md), which `be67c4db` has already. They also keep the rows that fell |
| Second tier | 27 | 8.0 | 30 | 20 | For calls, 391,000 rows fall where 3.1 million did |
| Diseases' tails | 3.2 | 2.3 | 29 | 9.4 | [The dear rows](dear-rows.md) |
| Exact hits | 9.8 | 8.0 | 27 | 25 | One takes 49 ms for calls, and 66 for dosages |
| Linear rows | 12 | 11 | 9.3 | 11 | |
| Their tails | 18 | 12 | 14 | 16 | [Shared cells](linear-rows-on-real-people.md), which only `7a6cc3d7` has. The release's tails lacked their fixes |
| **All paths** | 145 | 114 | 175 | 146 | |

No row needed doubles, and the dearest took 2 s. [The predictions](around-the-kernels.md) had grown from the release's 4.5 s to 29, and now take 7.

### What stands in the way

- **The cores are busy, with the diseases' first step above all.** It is two thirds of a row of calls, and fell by only 4% here. In `db581ad5`'s profile the lists' sums were 21% of all CPU, the first step 13%, and the null models 11%. The last build was not profiled.
- **The same rows are a fifth cheaper when some cores idle.** With a dead worker, the paths took 94 µs for 114, and 119 for 146 on dosages. So the night of calls with a death was the quicker one, [as once before](real-slices.md#calls). I think that these 32 cores share their memory or are threads of 16, but I did not measure that.
  The smaller size keeps the cores only 78% busy, so its rows are cheap too, and the difference overstates a row. One reducer's gains may not survive on a full machine for the same reason.
- **Pieces are now too long for a slice.** A pass is cheaper with more variants, so calls have 48 pieces where the release has 168. Half of the workers are done 41 s before the last, and the release's 11 to 16. About 14 µs of the 133 lie on no path of a committed attempt. A real worker has eight times as many rows as this whole slice, so its end should weigh less.
- **On dosages, over half of a row is not its sums,** but hits, the second tier and tails.

**My wrong guess** was that warm runners would make the difference of two sizes steady. The end of the tests moves it more than compiling did. The release's row came out at 95 and 110 µs on two machines, so trust the larger size's seconds and the paths first.
Two loads of one seed gave the release different digests, with the same number of rows. The digest covers the parts' bounds, which may differ, but I did not compare their rows.
