# How the performance page's figures were taken

[The page](../docs/performance.md) has the figures. [The slices and REGENIE](real-slices.md#at-full-size) and [the runs on many machines](where-the-time-goes.md) have their own entries.

## In turns with `b78623a4`

The release and `0c11effa` took turns, the release first, on a fresh AMD EPYC VM of 32 cores with AVX2 and no AVX-512. Spark and the first version, `2f0f09db`, ran in each of `0c11effa`'s turns.
All used its benchmark, generator and check, by `--roost` and `--generator`. `time_job` did not read the leader's remark or the timeline, since the first version has no `roost status`. Every answer was right, and each version's nights had one digest for one input.

```sh
bench/run load nights --dir DIR --shape small --seed 311
bench/run spark-load --dir DIR --shape small --seed 311        # once, and then `spark` in each turn
night=(--dir DIR --seed 312 --cohort-flags='--bytes 2g' --worker-flags='--disk-mib-s 100' --rewind)
bench/run load "${night[@]}"                                   # once
bench/run first death lost-leader "${night[@]}"
bench/run one-file closes --dir DIR --seed 313
bench/run sort-load sort --dir DIR --sort-gb 0.3 --seed 314
bench/run tiny-files --dir DIR --source /dev/shm/tiny --seed 315
```

| Seconds, for 4 GB in 20,000 files | Load | First night | Later night |
|---|---|---|---|
| `0c11effa` | 11.3, 14.2, 12.6 | 4.58, 3.08, 3.83 | 1.92, 1.42, 1.59 |
| The release | 17.4, 19.2, 9.9 | 4.54, 5.11, 4.07 | 2.10, 1.78, 1.40 |
| The first version, which keeps nothing for later nights | 17.9, 8.4, 12.1 | 1.93, 1.72, 2.02 | 1.43, 1.33, 1.41 |
| Spark, whose first task began after 5.0, 4.6 and 5.0 s | | 12.56, 11.09, 10.43 | |

| | Release | `0c11effa` | By the medians |
|---|---|---|---|
| A first night of 2.2 GB, s | 8.40, 8.95, 7.73 | 7.06, 6.15, 6.95 | 17% shorter |
| With a worker's death | 10.69, 13.70, 10.02 | 8.87, 10.83, 10.52 | Level |
| With the leader's death | 10.68, 12.27, 10.98 | 13.43, 13.27, 13.36 | **22% longer** |
| Five one-file scans on a new cluster, s | 1.11, 1.12, 1.05, 0.63, 0.64 | 1.46, 1.58, 1.56, 1.36, 1.17 | **31% longer,** over both turns |
| The second turn's | 1.42, 1.13, 1.16, 1.00, 0.67 | 1.50, 1.43, 1.39, 1.23, 1.27 | |
| Sorting 3.6 GB, s | 19.6, 17.7 | 18.0, 14.0 | No slower |
| Closes a second, 64 clients | 1,126, 1,766 | 2,521, 2,334 | 1.7 times as many |
| Closes a second, 64 threads of one client | 2,316, 2,288 | 2,455, 2,252 | Level |
| Reads a second, 64 clients | 7,477, 12,035 | 14,196, 13,532 | No fewer |
| `put` of 300,000 tiny files, s | 10.85 | 5.10 | One run each |
| Their `get` | 3.56 | 3.95 | One run each |

- **The first version's first night takes half as long as today's.** It keeps nothing, and checks less. This was not profiled.
- **The leader's death costs 6.4 to 7.1 s, where the release's cost 2.3 to 3.3.** That repeats [an earlier run](asking-early.md#against-the-release). But the faults strike about 5 to 6.6 s into the night, which is now nearly its end. In all three runs, every reduce was done about 3 s before the job was.
  The release took 13.8 and 13.9 s in the void series below, with the same wait after its last reduce. So the moment of the death may be the cause, and not the version. [The finisher waited for the dead leader](slower-short-jobs.md).
- **The one-file job has lost more than its tenth,** and I have no profile of that. [Its last profile](held-speeds.md#the-one-file-job) was mostly runners' first uses of their code. The command's start alone takes about 0.4 s.
- **A load onto throttled disks may be slower.** The 2.2 GB took 12.8 s against 9.8 before the void series, and 17.0 against 10.0 before this one, where Spark's load ran beside them.
- **Closes miss their 4,000.** One takes 25 ms and would need 16; [asking-early.md](asking-early.md#against-the-release) says what it waits for.

Time ran out, so the last three commands had only one or two turns. The case/control nights and the throttled nights of 7.7 GB were not run, and the page no longer has them.
The VM's cores waited for their host's for 126, 99 and 6 s in the release's turns, and for 129, 21 and 2 in the others. So the second turn flatters `0c11effa`.

The page's figures for overload are from one run of `bench/run overload` on six workers, on an earlier build. Its tools' figures are in [bench/results](../bench/results/tools-1-machine.jsonl).

### A void series

A first try, with `2b2507d5` on another VM, kept every cluster's folder and filled the disk. **That was my script's mistake,** and it cost the imputed slice its time. Only the release's first turn and one run of Spark, of 10.2 s, came before that, and no run of the new code ended.
The release took 13.3 s to load the small files, and 4.48 and 1.65 s for their nights. It took 8.0, 10.1 and 13.8 s for the night and its two deaths, 0.94 to 1.11 s for one file, 19.4 s for the sort, and 9.6 s for the tiny files. It made 1,641 closes a second from 64 clients.
On the full disk, most writes were refused and nodes failed to start. The release's night with a worker's death then had not ended cleanly at the benchmark's limit of 100 s.

## Earlier series

These stood on the page before, and [some were taken again](cost-of-fixes.md). Each ran on a fresh VM of 32 cores and 128 GiB, with no run thrown away.
A first night of 40 s took 46, 50 and 50 s with a worker's death, 43, 42 and 44 with the leader's, and 66, 63 and 64 with two workers'.

| Series | Commit | Commands |
|---|---|---|
| A row's cost | `16e220f9` | `bench/phenotypes CELLS --repeats 3 --formats parquet --sizes 400m 3g --memory 24g --cohort-flags='--shape calls --phenome --seed 96'` |
| Linear nights | `ab517988` | `bench/run load --shape night --seed 94 --cohort-flags='--bytes 7g'`, and then `nights` with `--worker-flags='--disk-mib-s=25 --disk-seek-ms=8 --uplink-mib-s=15 --shuffle-memory=32m'` |
| Case/control nights | `ab517988` | `bench/run load nights --disease --seed 95 --cohort-flags='--bytes 500m --samples 100000'` |
| Spark | `e1b2bf70` | `bench/run load nights --shape small --seed 97`, and `spark-load spark` |
| Faults | `ad576b78` | As the linear nights, with seed 93, `--rewind`, and `first death lost-leader two-deaths rack-outage` |
| Short jobs and small files | `e95eff72` | `bench/run load rescan --shape small`, `one-file closes tiny-files`, and `sort-load sort --sort-gb 0.3`, with seed 91 |
| 600 workers | `c4e45eb7` | [The third run](six-hundred-workers.md#the-third-run) |

The page no longer has these runs. A row of 100 mixed phenotypes took 124, 158 and 143 µs, and the fixed cost of 100 phenotypes was 40 to 156 core-seconds.
The linear nights took 39.6, 39.9 and 40.0 s, and then 9.5, 10.1 and 10.3. The case/control nights took 6.3, 6.1 and 6.3 s, and then 2.2, 2.3 and 3.8.

### What weakens them

- **A row of the phenome night took 135, 128 and 121 µs on `fe70d735`,** with another seed and VM. The ranges overlap, and the two did not take turns, so I can't say whether [spans and smaller pieces](merged-files.md) slowed it.
- One reducer alone had met the targets for all variants, with 37 to 40 µs for a disease and 20 to 22 for a linear phenotype. Reading the kept runs and writing the output evidently add about 20 µs a row, which I had not allowed for.
- A time limit cut the series of 100 diseases after two runs, and that of 100 linear phenotypes after one. The lone phenotypes' VM often waited for its host's cores.
- The short jobs were timed before [the runners' warm-up](held-speeds.md) grew, and their VM waited for its host too.
- The linear night's read is only 24 s, so fixed costs weigh more than N1 means them to, and the faults' allowances of 10 and 20 s are generous. Its first night is no quicker than the release's by more than the runs differ.
- The case/control cohort is small, so that the release ends in time. Today's time there is nearly all fixed cost.
- The release's case/control rows fail today's `roost verify`. BETA and SE were redefined on purpose, and I did not run the release's own check.
- The first version, `2f0f09db`, has no `roost status`, so `time_job`'s call of `cluster.leader()` was taken out for its runs. They, K6, K7 and F5 used `e1b2bf70` or `dba79c22`.
- The second run of 100 linear phenotypes was on `dba79c22`, with a new load on another VM. Both runs verify, but their Parquet files have different digests, and I have not found out why.
- [The guard for outliers](bugs/outlier-hid-a-covariate.md) came after the rows and the nights were timed.
