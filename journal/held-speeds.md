# Speeds that were to be held

**Problem.** Loading, the sort and a one-file job may lose a tenth against `88ea96df`. With 12 workers on an idle machine, in turns, they had lost more.

| Seconds | `88ea96df` | Before these changes |
|---|---|---|
| A new cluster's five one-file scans | 1.3, 1.3, 1.2, 1.0, 1.0 | 2.1, 1.7, 1.4, 1.4, 1.6 |
| Loading `small` | 7.0 | 7.3 to 8.5 |
| Scanning it: first; later | 6.9; 1.8 falling to 1.5 | 7.5 to 8.0; 2.3 falling to 1.6 |
| Putting 300,000 tiny files | 4.6 to 6.6 | 7.1 to 7.5 |
| Sorting 3.6 GB | 9.2 to 9.6 | 11.1 |

The figures below are CPU times and a profiler's samples, from clusters that ran side by side at a load of 200 to 500 on 32 cores. Most are one run each, so only ratios within a pair mean much.

## The one-file job

Its sample, map, gatherer, reduce and finisher follow one another, mostly on different runners. So on a new cluster it waits for several runners' first uses of a library.

| Samples in five scans on 12 workers | Before | After | Change |
|---|---|---|---|
| The reducer's note | 222 | 4 | It was compressed with zstd, whose first use links 30 native functions. It now uses the JDK's deflate |
| Taking a job and starting an attempt | 135 | 28 | An idle runner builds protobuf's descriptors. Halving a `Duration` no longer starts `BigDecimal`, which also took a tenth of the command's main thread |
| The hash of the code | 22 | 0 | An idle runner makes it |
| All that the job waits for in runners | 1,133 | 714 | Also a record's `equals`, and the summary's `BigDecimal` |

Only zstd and the last two were new since the release. Deflate's size and speed on the notes of a whole night were not measured.
A confined runner for an analyst's code no longer warms the scan's parser. That and its compiling were 9% of its samples in a small sort.

**Wrong guesses:** more runners, more tasks, and classes missing from the start-up caches. Runners and tasks are the same, and the command loads 39 classes from outside its cache, against 32.

## Prices

| Loss | Cause | Measurement, release first |
|---|---|---|
| Loading | [Each file's MD5 and CRC32C](file-checksums.md) | For 640 MB the client takes 3.1 and 4.7 s of CPU. The checksums are three quarters of the added samples. The nodes take 20.4 and 19.4 s |
| Tiny files | Many small things: longer names with checksums, the audit trail, the checks of formats, and the feed of changes | For 150,000 files the client takes 7.6 and 8.5 s. Applying the log has 1,540 and 1,918 samples, and no new part has over 5% |
| The first scans of `small` | The runners' cache now has the scan's profiles, so they compile sooner and more | In six scans on three workers, tasks have 1,350 and 960 samples, but the optimising compiler 1,130 and 2,860. Twelve workers on one machine pay that twelve times |
| The sort | Partly [rights](rights.md), since an analyst's code now reads through its worker. The rest is spread thin, and not explained | For 400 MB, runners take 10.2 and 10.8 s, and workers 18.1 and 21.2 s |

## Tried, and not kept

| | Runners' CPU in the same scans | Why not |
|---|---|---|
| No replay of the rehearsal's profiles | 44.6 s for 46.9 | Tasks had 45% more samples, and a real worker has cores to compile on |
| No delay for methods that the rehearsal found lukewarm | 43.1 s for 41.4 | No gain |
| Not inlining four methods that run for each record | 40.1 s for 44.5 | All else fell nearly as much in that run, and long scans were not measured |

## Left

- The rehearsal records one worker of four, and a small job's home depends on its id. Of nine builds' runner caches, four had Parquet's writer (66 MB for 48, and a sixth more CPU for a runner's start), one lacked the gatherer, and the release's had no scan at all.
- Compiling `CommonSums.tabulate` takes each runner about a second.
- A cold reducer still runs its vector code uncompiled, which is now the largest part of a one-file job.
