# How the performance page's figures were taken

[The page](../docs/performance.md) has the figures, and [some were taken again](cost-of-fixes.md). Each series ran on a fresh VM of 32 cores and 128 GiB, with no run thrown away. Older versions ran under today's benchmark, with `--roost` and `--generator`.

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

## What weakens them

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
