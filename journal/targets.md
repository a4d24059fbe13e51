# The targets, at release `82908b40`

This table stood on [the performance page](../docs/performance.md). Other entries name its codes. [Where the time goes](where-the-time-goes.md) has the slices' later runs.

Roost is built for 600 workers, each with 8 cores and 2 TB on a disk of 200 MB/s. It should also hold 2,000 workers with 20 TB each.
*Real* means real processes. A [simulation](../docs/simulation.md) runs Roost's own scheduler and repair on modelled disks, with one seed.

| | Target | Verdict | Figure | From |
|---|---|---|---|---|
| | [The real night](#the-real-night-at-that-release) in an hour | **Missed** | 64 to 76 minutes | Arithmetic |
| | The imputed night in an hour | Not measured | 30 or 106 minutes, by the two costs of a row that are given for its slice | Arithmetic |
| | The model fitted beforehand, in an hour | Not measured | [About 20 minutes](fit-and-genes-scaling.md) | Arithmetic |
| R0 | [A slice of the real night](#the-real-night-at-that-release): 50 µs a row and 3 fixed minutes. AVX2 may take three times as long a row | Met with AVX2, **missed** with AVX-512 | 90 to 105 µs with AVX2, and 79 to 116 s. With AVX-512, 20 machines took 86 µs, fixed costs included | Real |
| | An imputed slice: 100 µs a row | Not measured at full size | [306 µs](shared-passes.md) in one run of 100 phenotypes, on an earlier build. One reducer takes [87 for a disease](#the-real-night-at-that-release), without hits | Real |
| R1 | An exact hit in 20 ms | **Missed** | [22 to 24 ms](#the-real-night-at-that-release) | Real |
| R2 | A disease's row in 15 µs for rare calls, and 50 for common ones | **Missed** | 24 to 25 µs, and 258 to 267 | Real |
| R3 | A row of dense dosages in 50 µs for a disease, and 25 for a linear phenotype | **Missed** | 176 to 182 µs, and 89 to 110 | Real |
| R4 | Hits that lie together take at most 1.1 times as long as spread ones. All hits add at most half to a night | **Missed** | [1.4 to 1.6 times](dividing-pieces.md) on four cores, and 1.0 on 600 simulated workers. What hits add was not measured | Real, simulated |
| R5 | [Twice REGENIE's speed](real-slices.md#beside-regenie) for one disease on dosages, and 20 times for 100 diseases | Met on calls, **missed** on dosages | For 100 diseases, 25 to 34 times on calls and 13 to 16 on dosages. For one, 1.7 to 2.1 | Real |
| R6 | Kept dosages are no larger than their BGEN | Met | [44 to 82% of it](kept-dosages.md) | Real |
| R7 | Hard designs cost at most ten times R1 and R2 | **Missed** | With 41 covariates, [350 to 410 µs a row](disease-rows.md) and [153 to 268 ms a hit](exact-hits.md). With 400 levels, 4 ms a row | Real |
| R8 | The fit and gene tests are 90% efficient from 3 to 12 workers, with under half of REGENIE's CPU | **Missed** | [At most 85% for the fit](fit-and-genes-scaling.md), and 45% for gene tests in their only run. CPU: [18 to 31%](fit.md), or 55% as a cluster's first job, and [7 to 25%](gene-tests.md) | Real |
| D1 | After a death, a finished job waits at most 30 s to commit | Met | [13 s, and 6 s at 20 TB](stand-ins.md) | Simulated |
| D2 | A dead or emptied worker's data has three copies again in 10 minutes, or 30 at 20 TB. A night beside that loses at most 5% | Met | [7.4 and 6.7 minutes, or 26 and 28](stand-ins.md). The night lost 0.5% at 2 TB, and repair beside it took 39 minutes | Simulated |
| D3 | A slow disk or machine costs no more than its death, and `status` names it | **Missed** | A slow disk [is named](slow-disks-and-scrubbing.md), and [a simulated night took 237 s against 247](nights-on-600-workers.md#false-verdicts). But a real machine with starved cores held two jobs for minutes | Real, simulated |
| D4 | The busiest worker's death costs its share, 5% and two minutes. Kept input has its second copy by the next night | Met at 2 TB, **missed** at 20 | [152 s where 294 are allowed; 570 where 555 are](what-a-death-costs.md). The copy takes 8 or 80 minutes | Simulated, arithmetic |
| D5 | A rack that is silent for under a minute causes no copying, and the night goes on | Met on 600 workers | [Ten silences of 55 s](outages-and-maintenance.md) copied nothing and repeated no map | Simulated |
| D6 | 600 machines reboot under load in two hours, with no repair and no failed job | Met | [78 minutes for the workers](outages-and-maintenance.md), and 100 in all. On 100 workers, a first night beside that took 1.8 times as long | Simulated, arithmetic |
| D7 | Every disk is scrubbed each week, beside jobs | Met | [Up to 14 TB](slow-disks-and-scrubbing.md) on a disk that is never idle | Simulated |
| N1 | A first night takes 1.3 times one read | **Missed** | 1.8 and 2.5 times [on 600 workers](../docs/performance.md#six-hundred-workers) | Real |
| N2 | A later night of one phenotype takes 1.5 times the reading of what is kept and new | **Missed** | About ten times on 600 workers | Real |
| A1 | Beside a night or a load on 600 workers, reads, listings, closes and follow-ups have a p99 of 0.1, 0.1, 0.5 and 3 s | **Missed** | Up to 83, 60, 35 and 65 s, and calls failed, [partly through the clients' own backlog](where-the-time-goes.md#600-workers-again). [Twelve workers](asking-early.md#against-the-release) meet it beside a night, and just miss it beside a load | Real |
| A2 | Nothing waits over 15 s through a worker's or the leader's death | **Missed** | A p99 of 39 to 69 s on 600 workers. On twelve, nothing waited over 7.6 s | Real |
| A3 | With ten times too many clients, the cluster keeps 80% of its rate and its leader, and serves others within 2 s | Met on six workers | One run of `bench/run overload`: 640 clients closed 2,514 files a second, and 64 closed 2,064. Others had a p99 of 75 ms at most | Real |
| A4 | 4,000 small closes a second; `put` of 300,000 tiny files in 6 s | Closes **missed**, `put` met | [2,300 to 2,500 a second, and 5.1 s in one run](../docs/performance.md#short-jobs-and-small-files) | Real |
| X1 | N1, N2, A1 and D4 hold with 2,000 workers and 300 million files. No control thread is over half busy, and the leader's death costs 5 s | **Missed** | [With 2 million files](where-the-time-goes.md#2000-workers), a first night was not done after 3.5 times one read, and a later one took 219 s. The scheduler was up to 77% busy. Deaths and 300 million files were not measured | Real |
| T1 | [`each`](../docs/performance.md#analysts-tools) takes 1.2 times a tool's local time, or 5 ms more a file, and reads 99% locally | **Missed** | Met for a tool that takes 10 s. A small file takes over 11 ms of CPU more. A quicker one takes up to three times as long, or 0.5 s more. A lone large file was [25% local](each.md) | Real |
| T2 | The mount reads and lists as fast as SeaweedFS's, and twice as fast beside the data | **Missed** | Listings are 2.5 to 3 times as fast, sequential reads 1.2 to 1.4 times, and random reads a third | Real |
| T3 | `stream` takes twice the time of a local pipe | **Missed** | 3.4 times with `grep`. Slower tools meet it once the runners are warm | Real |
| T4 | S3 ranges of 64 KiB and `roost cat` are as fast as SeaweedFS | **Missed** | A range takes [2.0 ms against 0.9](analysts-first.md#ranges-through-s3). `cat` was not measured | Real |
| T5 | `import` from S3 reaches 90% of what the source or the disks allow | **Missed** | [Large objects](unattended-night.md#imports) come as quickly as from a folder, and small ones at 60% of that before they were [checked and read only through the SDK](import-checksums.md), which takes over twice the CPU | Real |
| | Loading, the sort, a one-file job, decoding, a hot reference and Spark's reads lose at most a tenth against the last release | **Missed** | A one-file job takes [1.3 times as long](final-figures.md), and so did one load onto throttled disks. Other loads and the sort held. Decoding dense dosages takes [2.4 times as long](kept-dosages.md). The reference and Spark's reads were not compared | Real |

## The real night at that release

It took [232 s on twenty machines](where-the-time-goes.md#the-real-night), and its slice [90 to 105 µs a row with AVX2](real-slices.md#at-full-size). At that cost the whole night takes 74 to 86 minutes. Both had plain people.

`RowBench` times one reducer, without a model or hits, and with Parquet as the output. Seven or eight such runs shared the VM, three times, with AVX-512.
The journal has the profiles of [diseases](disease-rows.md) and of [linear phenotypes](linear-rows-and-memory.md).

| µs a row | One of 96 diseases | One of 200 linear phenotypes |
|---|---|---|
| The real night's calls | 48 to 50 | |
| Rare calls | 24 to 25 | 23 to 34 |
| Common calls | 258 to 267 | 92 to 108 |
| The imputed night's dosages | 87 | |
| Dosages, of which 2% are not 0 | | 12 to 15 |
| Dense dosages | 176 to 182 | 89 to 110 |

A lone phenotype shares no work, and its row of the real night's calls takes 490 to 960 µs. A hit's exact fit was timed on a busier machine, and so were its hard designs.

## Other figures that the page had

| | |
|---|---|
| [Decoding](other-formats.md) | BCF takes 1.24 to 1.38 times its decompression. PGEN calls reach 160 to 260 MB/s |
| Withdrawing 1% of the files | Rewrites 0.99 of what is kept, by `bench/run withdrawal` |
| A reference that every map reads | [18.02 copies for 18 racks, and 26 s more](rack-cache.md) |
| A job of high priority gets every slot; a small job beside 64 others | In 1.4 s; up to 1.6 s late, in one run of `bench/run crowd` |
| plink2, for one disease and hard calls | [About 200 times as long](merged-files.md) as Roost, or more |

More of the analysts' tools' runs are in [bench/results](../bench/results/tools-1-machine.jsonl).
