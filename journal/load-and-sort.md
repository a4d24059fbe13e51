# Loading, small files and the sort

Figures are in docs/performance-files.md unless they are marked as taken under load, which means a load average of 150 to 440 on 32
cores. There was one sitting on an idle machine, after all changes, so most bottlenecks below are named but not removed.

## A frozen worker
Blaming the right member of a pipeline takes 3 to 4 s, and a close waited for that. Now a small write that takes six times its usual
time starts again through another pipeline, and the first copy to be synced is committed. Small reads do the same. A fixed delay was
rejected on paper: on slow disks it would multiply the load just when they are full.

The worst close fell from 3,600 to 326 ms, and the rate rose from 1,322 to 2,096 a second. The p99 got *worse*, 65 to 131 ms.
Before, each client sat in one long stall, which was under 1% of the calls. Now it meets the frozen worker many times, briefly, until
the blame arrives. Under load the worst close only fell from 3,858 to 2,714 ms, as the usual time was long too.

## Closes from separate clients
They reach 2,120 a second against a goal of 3,000. The disk's 12,000 syncs a second would allow 4,000 if the log needed none. Threads of
one client share syncs and reach 5,461. The same sharing at the head of the pipeline is the likely cure, and was not built.

A lone close takes 6.5 ms on the idle machine, where a bare sync takes 0.25 ms. So the 6.8 ms seen earlier under load was not just
waiting for cores, though that figure left out the commit. How it divides between the pipeline and the log was not measured.

## Tiny files
The thread that applies the log is the serial part: 1.3 CPU seconds for 300,000 files under load, or 230,000 a second. Nothing was
changed, since the idle machine met the target.

## The sort
A profile of the workers in a warm sort of 600 MB, under load, gave 2.5 CPU seconds to connections' threads, 0.9 to the collector, 1.0
to the compilers and 0.7 to disk threads. No symbol had more than 7%, and copying was under 10%. **Wrong guess:** that the collector
could be tuned away.

| Workers' options; 660 MB on 4 workers, under load | Seconds | Workers' CPU seconds |
|---|---|---|
| As they are | 3.66, 3.57 | 10, 10 |
| Large arrays straight to the old generation, faster heap growth | 3.70, 3.46 | 12, 15 |
| And huge pages, and only the quick compiler | 3.87, 3.05 | 13, 11 |

None was kept. On the idle machine two sorts of 2 GB used the same CPU (34 s in workers, 41 to 42 s in runners) and took 15.35 and
4.67 s, so the slow one was waiting. The disk is the suspect: bare writes varied as much, and each sort followed the removal of
gigabytes on a file system mounted with `discard`. A third used 111 s in workers. Neither was traced.

## Ten times the size
Importing 3 million empty files from one folder, under load, took 132 s, and 50 s again with nothing new, in 1,946 and 733 metadata
calls. It showed that `Spread`, which counts bytes, gave all empty files to one task. Each now weighs a byte. In an import of about a
million, no runner's live heap passed 222 MB.

## Left as it is
A single file waits for a sync at each block's end. By arithmetic that is one sync in 73 at the default block size, so it doesn't explain
the 285 MB/s of one `put`, or the 250 MB/s of one `get`. These and the 22 s import are the widest gaps that remain.
