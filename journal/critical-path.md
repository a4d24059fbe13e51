# Where an unthrottled scan's time goes

**Problem.** The baseline took 1.25 s for `small`, where the kernel needs about 0.1 s on 32 cores. Half a second was
[the client's start](start-up.md). This page is about the rest.

All figures here are from a machine at a load of 95 to 170, on 2 GB in 20,000 files with 12 workers. CPU times are fairly
steady there, and wall times are not. The changes were measured on a quiet machine only together, not one by one:
0.70 to 0.81 s at `668ec89`. The baseline's 1.18 to 1.28 s is from another sitting, with three warm-up scans rather
than six, and the kernel and the planner also changed in between.

## The timeline

From temporary time stamps in every process, as medians of nine scans, after the start-up caches and before the changes below.

| Step | ms |
|---|---|
| The client's start, up to the logged job | 286 |
| Plan | 48 |
| Sample, and the commit of the boundaries | 104 |
| 288 maps | 267 |
| 24 reduces, with their fetch and sync | 132 |
| Finisher | 23 |
| Two commits, and the client's exit | 34 |

## Compiling

The guess was that copies on the read path would lead the profile. They were about a tenth of a runner's CPU. CPU by thread showed
instead that the JIT compilers took about 40% of all CPU, and were still at it in the fourteenth job. Each of 29 JVMs compiles the
same code, and code that runs once for each task crosses the thresholds a little at a time. The compiler's log for a runner's
fourth to eighth jobs had 193 optimised methods, led by the reducer and by loops that run once for each job or task, such as reading
the table.

| User CPU for one scan, median of 8 after a start, ms | Metadata nodes | Workers | Runners |
|---|---|---|---|
| Default flags | 1,135 | 3,130 | 7,030 |
| Workers on C1 only, with low thresholds, and high C2 thresholds in runners (**chosen**) | 885 | 940 | 5,505 |
| Workers and metadata nodes on C1 only | 390 | 935 | 5,435 |
| Workers on C1 only, and `--maps 100` | 790 | 775 | 4,745 |

The runners' column fell with no change to their flags, so part of each difference is the machine's load. The workers' gain is
clear. That of the runners' thresholds is not: their last two scans took 3.9 s against 4.4 to 5.1 s, in one series.

- Metadata nodes keep C2, as planning millions of files is real computing.
- Workers on C1 were not timed apart for loads or sorts. Their hot loops are CRC32C and copies, which are intrinsics in C1 too.

## Small messages

288 maps and 24 reducers make 6,900 slices of a few KB. Each was a write and a wake-up from runner to worker, and again from worker
to reducer. Sending took a third of the maps' summed time. `Exchange.sendSoon` now gathers up to 128 KiB into one write.

## A second look at the compilers

`bench/timeline` replaced the temporary stamps. These figures are from 3 or 4 workers on 8 or 10 reserved cores of a busy machine,
with 330 MB for each worker, one series for each row. The same set-up varied by a quarter between series, so they are indicative.

The runners' CPU for a new cluster's scans was 14.6, 5.8, 4.3, 4.3 and 4.0 s, and the compilers had 35 to 43% of each. In a first scan that was profiled after the first
change below, 14% of their CPU was the parser's vector code running uncompiled, mostly in the sample. The one optimising thread spent 160 ms on a version
of that method for entering in mid-loop before it began the real one.

| Change | Result | Kept |
|---|---|---|
| The Vector API from a jar on the boot class path, so that the start-up cache has linked classes and profiles | Runners' CPU in the first scan 14.6 to 9.9 s; wall time 2.28 to 1.62 s | Yes |
| The same, without replaying the profiles | First scan 1.96 s against 1.78 s | No |
| Parsing a made-up file for 0.7 s when a runner starts | First scan 1.75 to 1.36 s, and 1.30 to 1.06 s | Yes |
| `InlineSmallCode=500`, `FreqInlineSize=100` | Compilers' CPU in scans two to four 5.0 to 2.0 s. But a warm word count of 64 million words took 4.2 s against 3.1 and 3.2 s | At first |
| `InlineSmallCode=1000`, `FreqInlineSize=200` | Compilers' CPU 6.7 to 2.3 s in another series. The word count took 3.5 and 3.3 s, and a small `night` 0.7 to 0.8 s against 0.6 to 0.8 s | [For a while](#the-inlining-limits-go) |
| Huge pages and a larger young generation | No gain; the kernel's CPU in the first scan rose from 0.9 to 1.6 s | No |
| No compiling for entry in mid-loop | Little change, and it would strand any job with one long loop | No |

The boot class path is a trick: it needs four experimental flags and four exports, and a new JDK may change them. The alternative was
to drop the Vector API, which would cost every long scan. The effect of the inlining limits on a scan of hours was not measured.

**The gains did not carry over as hoped.** With 12 workers on an idle 32-core VM, a first scan at `5c84119`
took 2.2 to 2.9 s, against 2.6 to 3.2 s in an earlier sitting, so no gain is established there. Each runner used 3.2 to 3.6 s of CPU, against 1.5 to 2.4 s
on the reserved cores. Why is not known. The workers added 9 to 11 s, half of it compiling.

| The quietest of three clusters on that VM, ms | First scan | Fifth |
|---|---|---|
| The client's start, and the plan | 364 | 247 |
| Sample, and the commit of the boundaries | 530 | 62 |
| Maps | 872 | 291 |
| Reduces | 418 | 105 |
| Finisher, two commits and the client's exit | 38 | 29 |

Only a whole job warms the mapper, the sort, the shuffle and the reducer. A rehearsal inside the runner would need a stand-in for the
cluster, and the compiler would throw its code away on meeting the real classes.

## The inlining limits go

Their effect on a long scan had not been measured. On the idle VM, `bench/kernel` ran 30 passes, nine JVMs at once, and the last ten were counted.

| Three runs each | With the limits | Only `InlineSmallCode=1000` | Neither |
|---|---|---|---|
| `small`, GB/s | 2.43, 2.22, 2.35 | 2.38, 2.46, 2.35 | 2.38, 2.30, 2.45 |
| bgzip GT:DP:GQ, times inflating | 1.93, 1.98, 1.95 | 2.01, 1.97, 1.98 | 1.91, 1.83, 1.85 |

A shorter pair of runs had DP:GT at 0.54 against 0.66 GB/s, and dosages at 0.13 against 0.16. A warm word count did not differ: 1.43 against 1.48 s.
On a busy machine the same comparison of bgzip had shown only noise. The limits did help short jobs: a cluster's sixth and seventh scans of `small` took
0.69 and 0.64 s with them, and 0.77 s twice without, on one cluster each. They were removed, since a night pays its 4% for hours and the short scan
meets its target either way. Forcing a few methods inline by name might give both, but would break unseen at the next rename.

**Wrong guess:** that TLS, confinement, the web server and reuse had slowed `small`, which had taken up to 0.98 s after three warm-up scans. After six,
`aa96e79` took 0.72 and 0.67 s, and warm Spark 1.84 and 2.12 s. The earlier figure was probably of colder runners.

At `aa96e79` a new cluster's first one-file scan still took 1.21 s, and its first `small` 2.2 s. At `18bbafe` they took
0.6 to 0.7 s and 1.6 to 1.7 s, in other sittings. Which change between them did that was not isolated.

## Not done

| Idea | Worth | Why not |
|---|---|---|
| Fewer, larger maps by default | About 0.7 s of CPU | The plan can't know the disks' speed, and slow disks need small tasks for an even tail |
| Warming the whole job when a runner starts | Up to 2 s of a new cluster's first scan | It would cost every start seconds of CPU for each worker, and a real night lasts hours |
| Copying references while the job is planned | Not measured | No time |
| Maps that start before the boundaries are known | Up to 0.1 s | The scan's mapper asks for each key's partition |
| Logging the last results with the job's end | About 10 ms | No time |

## The harness

The peers' build failed from inside the checkout: Maven took the checkout's options, which JDK 17 refuses. It had only ever been
built elsewhere. `bench/peers/.mvn` now hides them. The run on `many` was cut off by a limit of 12 minutes after it had printed
its last figure, while it removed its data.
