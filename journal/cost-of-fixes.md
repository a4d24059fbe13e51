# What the fixes after `3ae707c4` cost

Release `3ae707c4` and commit `fbf2f2a1` took turns, the release first, three times each. Each ran its own `bench/` and `roost verify`, which are the same in both. The seeds were new, nothing was tuned, and no run was thrown away.
Every answer passed its check. The first three commands shared one fresh AMD EPYC VM of 32 cores and 128 GiB, and the other two another. Later fixes were not timed.

```sh
bench/run load nights --dir DIR --shape night --seed 194 --cohort-flags='--bytes 7g' --disk-mib-s 25 \
  --worker-flags='--disk-mib-s=25 --disk-seek-ms=8 --uplink-mib-s=15 --shuffle-memory=32m'
bench/run load nights --dir DIR --disease --seed 195 --cohort-flags='--bytes 500m --samples 100000'
bench/run closes tiny-files --dir DIR --seed 191
bench/phenotypes mixed:100 --dir DIR --min-mac 20 --formats parquet --sizes 400m 3g --memory 24g --cohort-flags='--shape calls --phenome --seed 196'
bench/run load nights --dir DIR --shape small --seed 197
```

| | Release | `fbf2f2a1` | By the medians |
|---|---|---|---|
| 100 mixed phenotypes, 434,401 rows, s | 19.5, 11.4, 12.2 | 62.1, 66.8, 57.9 | **5.1 times as long** |
| Their core-seconds | 184, 167, 189 | 474, 505, 425 | **2.6 times** |
| The same with 3,227,346 rows, s | 36.5, 27.0, 29.9 | 73.1, 81.5, 70.1 | **2.4 times as long** |
| Their core-seconds | 602, 536, 596 | 755, 896, 826 | **1.4 times** |
| From those: µs for a further row | 150, 132, 146 | 101, 140, 144 | Level |
| From those: fixed core-seconds | 119, 110, 125 | 431, 445, 363 | **3.6 times** |
| Case/control first night, s | 5.74, 5.84, 6.05 | 7.77, 6.60, 7.14 | **22% longer** |
| Case/control later night, s | 2.45, 2.21, 2.34 | 2.84, 2.83, 2.74 | **21% longer** |
| Linear first night, s | 41.4, 40.2, 40.5 | 40.6, 41.2, 39.8 | Level |
| Linear later night, s | 10.4, 9.9, 9.1 | 9.9, 9.7, 10.0 | Level |
| Loading its 7.7 GB under the throttles, s | 130, 134, 135 | 131, 127, 131 | Level |
| Closes a second, 64 clients | 1,795, 2,235, 1,654 | 1,785, 1,542, 1,922 | Level |
| Closes a second, 64 threads of one client | 2,079, 2,358, 2,292 | 1,967, 1,952, 2,037 | **14% fewer** |
| Reads a second, 64 clients | 10,582, 13,350, 9,086 | 9,659, 9,773, 12,964 | Level |
| `put` of 300,000 tiny files, s | 5.9, 5.9, 6.4 | 10.4, 8.6, 9.3 | **56% longer** |
| `get` of them, s | 4.2, 4.1, 5.5 | 4.4, 4.1, 4.5 | Level |
| First night of 20,000 small files, s | 4.2, 4.2, 4.6 | Not run | |
| Its later night, s | 1.3, 1.3, 1.4 | Not run | |

"Level" means that the new median lies within the release's range.

## Why

Nothing was profiled.

- **The 100 phenotypes probably pay for [hits that are fitted in full](hits-in-full.md).** The generator plants three causal variants, whatever the cohort's size. For 80 diseases that is up to 240 hits, or 336 core-seconds at 1.4 s each, and the fixed cost grew by 312. The smaller scan kept only about 8 cores busy, which fits hits that lie in few tasks.
- **So the difference between two sizes leaves the true hits out.** A row's cost, and the phenome night's arithmetic, hold only for the other rows. The 101 µs is no gain: it is a difference of two totals that vary by 80 and 140 core-seconds.
- The cause of the slower `put`, and of one client's slower closes, is not known.

## What weakens them

- The last command was skipped where the one before had taken too long, which was in every run of `fbf2f2a1`. Follow-ups with `--region` were to come after it, and ran for neither version. Hadoop's and S3's writes were not timed.
- In each run of five to seven minutes, the VM's cores together waited 1 to 163 s for their host's.
- The linear nights gave the same bytes in all six runs, and the case/control nights within each version. The Parquet files had another digest in every run of both versions, [as before](final-figures.md#what-weakens-them). `bench/phenotypes` checks only three of their phenotypes.
