# Around the kernels

Follows [shared-passes.md](shared-passes.md) and [resident-models.md](resident-models.md).

**Problem.** A row took about 10 µs more on the cluster than in `RowBench`, and nobody knew why. A real night has 383 million rows a worker, so a microsecond is 48 s.

**Method.** One worker with eight cores and 24 GB ran the slice of calls: 1,000 phenotypes, 500,000 diverse samples, 10 million rows and no model. Two more workers only held copies, through a private patch.
A second slice had a model and 100 phenotypes. The runner was sampled every 20 ms. The machine was a guest under a load of 30 to 70 on 32 cores, so a row cost about 1.5 times what it does on an idle one. Each figure is one run.
The kernels were being rewritten meanwhile, so only the parts below compare.

## Where the 10 µs were

| Cause | µs a row, by the clock on eight cores | What was done |
|---|---|---|
| A pass costs about 5 ms for each phenotype, whatever its variants. The cluster's passes had 1,000 to 2,000, and `RowBench` 2,000 | Up to 2.5 more | Longer passes |
| Cores were idle at the end of a pass that had taken all reducers' blocks | 8 | Two passes, and two linear shares |
| The collector's pauses | 5.6 | Reuse, and a larger young generation: 2 |
| Eight cores share their memory and cache. Eight `RowBench`es at once took 78 µs, and one took 70 | 8 | Nothing |
| Merging and decoding kept runs | 1 | Nothing |
| The three workers' own JVMs, with the output's copies and TLS | 3, of which a fifth is their compiler | Nothing |

That is more than 10, as everything was dearer here. **My wrong guess** was decoding and output. They are shared among 1,000 phenotypes, and a profile of 64 overrates them.

## What each change gained

| Change | Before | After |
|---|---|---|
| The 200 linear phenotypes are two shares, not one. A pass of 800 variants or more takes half of the reducers at most | The reduces took 177 s, and every pass ended with 4 s of idle cores | 167 s, with 2.6% more CPU for the shorter passes |
| A variant's bound on its uncalled, and its baseline, are found once for all shares | 34 core-seconds | Under 4. The diseases' rows took 465 for 516 |
| The draws' members are reused | The heap grew by 55 MB a second | 30, with the new kernels |
| The collector aims at 1% of the time, not 5% | 4.4 s of pauses among the rows | 2.3 |
| Parquet's pages are filled directly | 1.37 µs a row | 0.57 |
| A model's covariates are tested against its predictions in one pass | 290 ms a phenotype | 110 |

**The collector had been told to spend 5%,** and did: it shrank the young generation to 600 MB until its pauses took that much. Most of what is left is page faults, in a heap that is still growing.

The library's column writers hash, compare and count every cell by itself, though seven of a row's cells are its variant's. Roost now leaves the library the levels, headers and footers.
The pages have the same sizes but for two columns that lost their dictionaries, which adds 1% to the bytes.

## The real night's passes

No slice shows this, so it is arithmetic. A job has 100,000 pieces at most, so a real piece has 2,300 tested variants. The memory for rows cut it into blocks of 1,840 and 460, and a pass had room for 2,034. So each block was a pass, and they cost 4.3 µs a row.

- A rare variant is now charged only for the sums that it has: 26 kB, not 66. So a pass holds 4,096 in the same heap, and costs 1.2 µs a row.
- Blocks are cut so that half of a contig's reducers fill a pass. A lone reducer's block is still a whole pass.
- **The price:** all of a worker's pieces move on together, so its death loses about four pieces' work, not two.

A slice's pieces had 250 tested variants, as the scan's stated cost took no account of `--min-mac`. They now have about 800.
I first lowered the stated pace by four. But until a piece has ended, the scheduler calls those overdue that take twice that pace, and a piece waits for its pass. So the stated start is raised instead.

## Dosages

The imputed slice ran once, with 2 million rows. Decoding its kept runs took 1.8 µs a row, or 1.5%. On four workers, each share's counting of a variant's carriers had been 5% of all CPU. The shares now count once, and that was not timed again.

## Counting the paths

The report's `row_paths` travel as counters, and the command takes them out of `counters`, which must be the same in every run. Counters only add, so each task counts one under the name of its dearest row's time.
The clock is read once for a usual disease's row, and never for a usual linear one. That was 0.1% of the profile.

## What stands in the way

| Of the fixed time, on eight cores | Seconds | Why |
|---|---|---|
| The table | 13 | One thread inflates it, for 6 s. A parser of our own would save CPU, but no time |
| Its phenotypes' checks among the genotyped samples, in each of two stages | 1 | |
| The predictions, for each of 1,000 phenotypes | 0.03 | About a third each: the added covariates, the check of its values, and reading and predicting |
| A contig's null models | 22 | 125 ms for a disease and 160 for a linear phenotype, and 4 s of page faults in the collector |

A disease's fit reads the 40 MB of covariates seven times. Fitting four together would save about a fifth, or 2.5 s a contig, by arithmetic. But the collector would have four times as much to copy meanwhile, which may cost as much. It was not built.

**The scheduler takes an idle slot for an idle core.** A scan's pass uses all cores, however few slots it has. So the last pieces of a short night are still divided on workers that are full, and their fragments do the work again.
A worker would have to report its runners' own load. The machine's load won't do, since on a local cluster that is everyone's.
