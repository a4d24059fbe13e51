# Loading, small files and the sort

Figures are in `git show 0058348:docs/performance-files.md` unless they are marked as taken under load, which means a load average of 150 to 440 on 32
cores. There was one sitting on an idle machine, after all changes, so most bottlenecks below are named but not removed.

## A frozen worker
Blaming the right member of a pipeline takes 3 to 4 s, and a close waited for that. Now a small write that takes six times its usual
time starts again through another pipeline, and the first copy to be synced is committed. Small reads do the same. A fixed delay was
rejected on paper: on slow disks it would multiply the load just when they are full.

The worst close fell from 3,600 to 326 ms, and the rate rose from 1,322 to 2,096 a second. The p99 got *worse*, 65 to 131 ms.
Before, each client sat in one long stall, which was under 1% of the calls. Now it meets the frozen worker many times, briefly, until
the blame arrives. Under load the worst close only fell from 3,858 to 2,714 ms, as the usual time was long too.

## Closes from separate clients
They reached 2,120 a second against a goal of 3,000. **Wrong guess:** that syncs were the limit, and that sharing them at the pipeline's
head was the cure. With 6 workers on 10 reserved cores of a busy machine, the cores were full: a close cost 4.9 ms of CPU in the five
metadata nodes, 3.2 ms in the workers and 1.4 ms in the client. Syncs were 17% of the workers' share, and the compilers 31% of the leader's.
By arithmetic, at 3,000 closes a second each of 12 heads has about one session under way, so there would be little to share.

| Two rounds on those cores, indicative | Closes a second | One thread's median, ms |
|---|---|---|
| As it was | 750, 899 | 13.3 |
| Metadata nodes inline less, and optimise later | 884, 1,253 | 11.8 |
| And platform threads watch the sockets | 1,168, 1,119 | 8.7 |

Both were kept, with milder inlining limits than in this table. On the idle VM they gave 1,910 to 2,068 against 1,407 to 1,537, and
nothing for one thread. Several commands in one log entry is the next step. It needs a rollback for each command, and was not built.

A lone close takes 6.5 ms on the idle machine, where a bare sync takes 0.25 ms. So the 6.8 ms seen earlier under load was not just
waiting for cores, though that figure left out the commit. How it divides between the pipeline and the log was not measured.

A later look on the idle VM found the cores about three fifths busy, and one of Ratis's threads on each metadata node at 61 to 68%. Options did not help.
With two runs each, 64 clients closed 2,092 and 2,109 files a second as it is, 1,810 and 2,333 with the parallel collector in the metadata nodes, and 2,206 and
1,911 with four carrier threads a JVM. Neither was kept.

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

## One large file
A `put` and a `get` each moved about 300 MB/s. Every hop handles 256 KiB at a time and hands it between threads, so one connection is
bound by wake-ups. Rather than deepen each hop, the client now uses several: four pipelines for a `put`, and three or four sweeps at once
for a long read. The pipelines start in one group, since pieces in different groups would make a whole-file tool read across machines.

`get` went from 2.1 to 1.3 s for 1 GiB. `put` took 1.8, 2.0 and 4.6 s against 2.9 to 3.2 s. On the busy machine it gained nothing,
and three `dd`s took as long there. `cat` into a pipe is bound by the pipe. A `put` of stdin, and the Java client's stream, still have one pipeline.

## Commands on inputs that nobody had tuned to
Twenty commands were timed on 3 workers and 10 reserved cores: jobs on 1 KB, on 20,000 files of 1 KB, on 500 MB of words and on 20 million short lines,
with up to 500 reducers. The worst gap was `cat` of 2,000 small files: 7.0 s, against 1.7 s for a `get` of all 20,000. It made each file's
round trips in turn, and now opens 16 ahead, which takes 1.7 s. Next is the word count, at about 0.5 µs of CPU a word, which was left.

## Tiny files have become slower
`put` of 300,000 tiny files takes 4.0 to 4.6 s, where release `0058348` takes 2.8 to 3.0. To place the loss, `4d32567`, which has owners, totals and receipts but not the loaders' pacing, took turns with the
present code on an idle machine: 4.5, 3.7 and 3.4 s against 4.1, 4.3 and 3.8. So most of it came before the pacing. Owners and totals had slowed the saving of names by up to half, which would fit, but there is no profile.
In one of those runs `4d32567` had not finished the `closes` scenario some 45 s after it began, where the other five took 25. The run was stopped, and its logs were not kept.
