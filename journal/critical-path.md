# Where an unthrottled scan's time goes

**Problem.** The baseline took 1.25 s for `small`, where the kernel needs about 0.1 s on 32 cores. Half a second was
[the client's start](start-up.md). This page is about the rest.

All figures here are from a machine at a load of 95 to 170, on 2 GB in 20,000 files with 12 workers. CPU times are fairly
steady there, and wall times are not. The changes were measured on a quiet machine only together, not one by one:
[0.70 to 0.81 s](../docs/performance.md). The baseline's 1.18 to 1.28 s is from another sitting, with three warm-up scans rather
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

## Not done

| Idea | Worth | Why not |
|---|---|---|
| Fewer, larger maps by default | About 0.7 s of CPU | The plan can't know the disks' speed, and slow disks need small tasks for an even tail |
| Warming the kernel when a runner starts | Up to 2 s of a new cluster's first scan | It would cost every start seconds of CPU for each worker, and a real night lasts hours |
| Copying references while the job is planned | Not measured | No time |
| Maps that start before the boundaries are known | Up to 0.1 s | The scan's mapper asks for each key's partition |
| Logging the last results with the job's end | About 10 ms | No time |
| Larger heaps and huge pages for runners | Not measured | No time; collections were about 2% of a runner's CPU |

## The harness

The peers' build failed from inside the checkout: Maven took the checkout's options, which JDK 17 refuses. It had only ever been
built elsewhere. `bench/peers/.mvn` now hides them. The run on `many` was cut off by a limit of 12 minutes after it had printed
its last figure, while it removed its data.
