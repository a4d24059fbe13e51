# Reaching 600 workers

## The data

Thirty million files of 400 bytes don't fit a local file system, so `roost generate --put` hands them to the client's tree put from memory.
As first written, the `full` shape gave neighbouring files neighbouring variants. A map of a dozen runs of files would then have fed about a
dozen reducers, which is no test of the shuffle. Names are now a permutation of the variants' order.

## One machine was not enough

Sixty workers ran on a busy 32-core machine, clean and with a death. On an idle one, 200 workers loaded 10 million files in 71 s, and then
did not finish a scan in the 2.5 minutes that were left: heartbeats failed, and the metadata nodes reported pauses. Each node has a session of
its own, and the kernel shared the cores equally among sessions, so the leader probably got no more than any of 400 workers and runners.
A second try with the workers at a lower priority, on the busy machine, was too slow to say anything. The cause is not confirmed, and the
storm below may have had a part in it.

## A storm of news

600 workers then ran on seven 8-core VMs, with the metadata on an eighth. The maps finished. When the shuffle began, workers with a
tenth of a core each missed their 3 s, and the scheduler gave up 5 to 7 a second from then on. After 190 s no reducer had finished and
the count of finished maps had fallen to 11,563, so the job was cancelled.

The leader was sending 440 MB/s. Each loss sent every worker the homes and the whole list of map outputs at once, which by arithmetic is
over 100 MB a round, and each worker rebuilt its plans from them. That silenced more workers. The list had an interval of 500 ms, but
losses bypassed it. The simulations could not show this, since messages cost them nothing.

| Option | Verdict |
|---|---|
| Wait longer before giving a worker up | No: every real death would cost more |
| Send only what changed | The right end, but it changes the protocol. Built later, in `b56eb48`, which removed the budget |
| **Give each job's news a budget of 24 MiB/s** | Chosen. A first loss goes at once, and a new digest always does. Small clusters never reach the budget |

The next scan finished, with 43 workers given up. That run also had workers without the optimising compiler, and with heaps of 128 MiB since
the VMs' memory had run out, so the pacing's part was not measured alone. The price is that at full size the news of a second loss can be about 5 s late.

## Three times the cores

The next runs had 21 VMs of 8 cores: one for each rack, and one for the five metadata nodes and the client. The unchanged code (`3809a6e`,
before TLS) took 53.4 s, then 42.9 s, and 38.7 s with a silent death. So most of the 257 s had been the cores. Each was checked.

| In the second scan, by JFR | Share | What was done |
|---|---|---|
| The leader unpacks and encodes a message for each of 30 million files | 25% of its Java samples | Runs of files stay packed until the runner (`36e4513`) |
| The sampler unpacks nearly every run to draw 20,000 files | With the cutter's share, 6.5% | It steps over them |
| After each fetch that **succeeded**, a worker splits the empty rest among 600 homes | 24% of a worker's samples | It returns early |
| 360,000 fetches of 11 kB, each on a new connection | About 12 s | Nothing, at first: on real machines that is under a second |

I had expected the lists of map outputs to lead the profile. They did not show in a clean run. They now go whole once in a session and
then as changes, which matters only when many workers are lost: 20 losses cost a worker under 20 kB, where one whole round was 180 kB.

## "No live worker has a good copy"

Workers had logged this after the earlier restart, and nobody had run `fsck`. A restart spread over 60 s did not bring it back, but showed
something worse. Fifteen seconds after the election, every group with one holder up counted as a last copy, and **3,783 moves** began
among 4,800 groups, towards the workers that had started first. Killing everything in the middle of those, and starting the racks in
another order, gave the message 49 times. A joiner of an unfinished move had started before the group's three holders, and all 147
reasons were "Connection refused". Nothing was lost: `fsck` was healthy once all were up, and a scan was right.

The message was true, and harmless. The moves were the bug: at 400 TB they would copy a good part of the cluster after each power cut. Repair
now waits while many workers are coming back (`4931c3a`). A restart over 30 s had started 2,571 moves, and then started none.

## Encryption brought the collapse back

With TLS, the default between machines, the first scan after a restart was cancelled at 200 s, with 5,729 maps run again. There were three causes.

**Every pair of workers shook hands.** A handshake costs milliseconds in a JVM that has not yet compiled it. At 200 workers handshakes
were a third of a worker's samples.

| Option | Verdict |
|---|---|
| Keep a connection to every worker | No help for a first scan, and 1,200 sockets a worker, each with a probe every 2 s. Not built |
| Pass each fetch through a proxy in the source's rack | Few handshakes, but still 360,000 exchanges. Not built |
| **One relay in each rack gathers for all the homes that ask it** | Chosen (`94ecaa2`). About 80 exchanges a worker in place of 600, 19 of them across racks |

The relay is a prefetch that claims slices as a push does. Whatever it fails to bring is fetched the old way, so it has no part in finding
lost outputs. Its bytes move twice, so it is used only where a pair of workers has under 64 KiB to move. At 400 TB a pair has 85 MB, and it is idle.
These VMs flatter it: a rack's workers share a machine, and so talk without TLS. Its first version left backups of reducers to open 600
connections each. They now ask their home's relays.

**Live workers were given up.** With the relay alone, 54 still were, and the scan took 166 s. A worker's signs of life were sent by a virtual
thread. Virtual threads are not preempted, so it queued behind the shuffle's on two carriers with a quarter of a core. That had been my guess for
the earlier run too. The session now has threads of its own (`cf4d64d`), and in seven scans on 600 workers no live one was given up.

**The leader lost its heartbeats when a job began.** Even before TLS it once started 1,072 repairs in a second, and cancelled them seconds later. With TLS, workers sat idle for up to 40 s
before their first maps. I blamed the building of launches for taking the carriers. The profile showed otherwise: each worker asks for the list
of workers when it first reads through the rack's cache, and each answer checked every group of every worker, under the controller's lock. That
was 26 s of CPU, for a field that only `roost status` reads. Peers now get a list without it (`f047b7c`). It is quadratic in the workers, and the
simulation has no rack cache, so only a real run at this size could show it.

With all three the first scan after a restart took 67.6 s and the second 40.6 s, on data that the restarts had left uneven. The last two fixes
went in together, so their parts were not measured alone.

On fresh data the scans then took 56.8, 31.7 and 25.7 s, and 46.6 and 50.2 s with a death. Two things were still wrong. A death reran 213 and 220 maps,
of which about 25 were the dead worker's. And a scan on 1,000 workers collapsed: 783 were given up within ten seconds, a minute into the job.

## The cliff at 60 seconds

Small pushes fell due 60 s after a job began, between all pairs of workers. To check that this was the cause, 600 workers scanned with disks of
0.1 MiB/s, so that nothing else was busy. For a minute a rack's VM opened almost no connections, and its workers used 0.5 cores. Then it
opened 300 a second, and they used 5.5 of its 8 cores: **18 ms a connection**, both ends together. By arithmetic 1,000 workers needed 15 cores of the 8.

| Option | Verdict |
|---|---|
| No small push once the sources are known | Does nothing for a long map phase. Not built |
| Small pushes through the relays | A second relayed protocol, and a relay's death would make "safe" untrue. Not built |
| More jitter | They were already spread evenly over a minute |
| **Leave batches under 64 KiB to the fetch, and count an output safe once the mate has all of it** | Chosen (`45410e2`). The third copies already went there, so a worker pushes to two others |

In a like run afterwards, at 0.15 MiB/s, a VM opened about 200 connections in over three minutes, and its workers stayed near 0.5 cores.

## A death's reruns

Another death on the old code reran 39 maps. Nearly all failed fetches named three live workers, two of them on one VM, whose other workers timed out on many live sources in turn.
That fits the guess that a map's new source gets 600 handshakes at once, and is then reported missing. I did not trace those three to the reruns.
Relays are now asked again whenever sources change. A home also keeps its relays after a death, where the list's shift had changed them all.

The next death reran 25 maps, and the scan took 35.0 s against 34.6 s clean.

## Overload fed on itself in four places

Each run below was a first scan just after a restart, on 1,000 workers with 0.16 cores each. One step uncovered the next.

| Added | Seconds | Given up | What was in the way next |
|---|---|---|---|
| The above. Many silent workers in several racks get 30 s more (`ff6e7d3`). A silent source gets more tries | 228.5, not verified | 1 | Relays missed their 3 s, and their callers then connected to every source |
| A longer timeout in place of the tries, handshake included (`798be6d`) | 232.6 | 96 | The shuffle took about 20 s. But when the reducers wrote, the metadata's VM choked for over a minute |
| Servers spend a quarter of their cores on handshakes, latest caller first (`bfb7eae`) | 259.7, beside a leftover job for its first 26 s | At least 92 | The four followers were nearly as busy as the leader |
| A client picks a member by its greeting (`06a3e3d`), without the row above | **91.3** | 0 | |

The followers' load was the clue. A client gives each member 100 ms before it tries the next, and that wait included the handshake. A starved, cold runner
probably never finishes one in 100 ms, so each shook hands with all five. I had taken it for a server's problem, and limited the server first.
I dropped that limit when the scan got no shorter, and put it back on reading the rest of the line: a bystander's `ls` had a p99 of 0.7 s with it, and 22 s without.
Both together have not run on 1,000 workers.

The patience for silent workers held for 30 s, but the overload outlasted it. It bounds the damage, and is no cure: 96 give-ups reran no map.

The fourth place was a restart. A refused stream closes its connection, so until there was a leader each worker shook hands with every member five times a second.
With a profiler on, that was 60% of the future leader's samples, and the election took 57 s. Workers now ask on a connection that they keep (`10be9e6`), and pause after a slow
refusal. Later elections took 3 to 6 s, but so did one before `10be9e6`, with only the pause. Those had no profiler at the start, and their workers may have started later, so they are no fair comparison.

## What is left

**That slow run's tail.** A worker was given up at 178 s, and the last four maps were still unfinished at 266 s, while nearly all workers idled. The cause was not looked into.
Its output was not verified either, so a mate's standing in for a dead worker of a wide job has finished a real job, but no checked one.

**The plan.** Its walk used about 42 core-seconds in a cold leader, or 1.4 µs a file. On a VM shared with four followers and the tunnel, its readers got 2.2 cores and waited for 3 more.
The profile is flat: a third of its Java samples parse links, and two fifths pack them into runs again. Going from stored bytes to runs with no message in between might halve it. That was not built, and
the effect of the inlining limits on it was not measured.

**The scheduler's first second.** In the simulation it is 121% busy as 20 jobs start. A third of that filed the 15,000 maps, and over a third chose the first
tasks. Skipping choices for full workers and locating each group once an event (`fc8e51a`) made no difference that showed: 122% before with 10 million files,
121% after with 100 million, on a host whose load went from about 25 to about 100. The real scheduler's busiest second was 40%.

## Two mistakes of set-up

To profile one worker I started it as a rack of one, which gave it an uplink of 2 MiB/s in its rack's shared budget. Scans of 200 workers went
from 16 s to 64 s, and I searched the day's commits for the cause. Later a profiler's option reached a runner that was not allowed to write
the file, so that worker's attempts failed in the two scans above. No figure in the manual comes from either.

## Thirty million files on 200 machines

[An earlier try](real-machines.md#what-broke-at-each-size) could not load them.

### The figures

600 workers in 20 racks of 30, with 15,000 maps and 2,000 reduces. Five metadata nodes and the clients each have a machine of 8 cores. Scans of the second night's input all gave the same bytes.

```sh
bench/run full --direct --shape night --seed 18 --cohort-flags='--bytes 400000000000 --files 30000000' --job-flags='--maps 15000 --reduces 2000' \
  --workers-per-machine 3 --worker-flags='--shuffle-memory=32m --memory=2200m --slots=1' --disk-mib-s 50 --link-mib-s 10 --dir DIR --driver HOST --meta HOSTS --rack HOSTS ...
```

| In this order | Seconds | Planning | First map done | Maps run again |
|---|---|---|---|---|
| First night | 272 | 18.4 | 31 | 0 |
| Later night | 46 | 4.7 | 15 | 1 |
| The same input again; two machines die silently at the start | 45 | 3.4 | 9 | 241 |
| Every file is decoded again, with `--no-reuse`; a third machine dies as the last maps run† | 96 | 3.2 | 9 | 62 |
| A later night whose leader dies as the last maps run† | 84 | 3.5, then 44 on the new leader | | 86 |

† With no cap on the disks' operations. Repair begins 5 s after a death. In the first of these two nights one live worker was also given up, for no known reason.

**The first night is bound by seeks.** Its maps were done after about 90 s, and the shuffle took 160 s more. With so few bytes, each map has 2.5 KB for each worker,
and those 9 million slices are read from disks that allow 125 operations a second. The logs have since been [laid out for large reads](segments.md), which has not been run at this size.

The load named 110,000 files a second while all machines were at it, which filled the leader's apply thread. No call failed. The leader used at most 2.6 GB of memory.

| Other work | Seconds | Least possible |
|---|---|---|
| Every worker reads a reference of 175 MB, which takes its third of a disk 10 s | 32 | 6.5 with an empty one |
| `import` of 60 GB in 30,000 files, from memory on each machine | 59 | 29, by the uplinks; 17, by the disks |

#### The slowest requests

Another client calls on a timer throughout. Figures are p99 and the worst, in seconds, and no call failed. Files have 4 KiB. The job scans 1 MB, and ran 11 to 60 times in each row, so only its median and worst are given.

| During | `ls` | Read | Close | Small job |
|---|---|---|---|---|
| The load | 0.37, 0.91 | 0.40, 0.91 | 2.1, 4.0 | |
| The first night | 0.03, 1.1 | 0.23, 1.1 | 2.8, 7.5 | 2.3, 12 |
| The later night | 0.07, 0.29 | 0.16, 0.27 | 1.1, 1.4 | 2.1, 6.3 |
| The night with two deaths | 0.05, 0.34 | 0.38, 0.67 | 3.4, 3.8 | 1.8, 4.8 |
| The night with one death† | 0.03, 1.0 | 0.14, 0.37 | 1.0, 2.0 | 2.4, 4.9 |
| The leader's death† | 3.1, 3.3 | 3.4, 3.7 | 4.1, 4.8 | |

### What a load cost the leader

These were found by reading, and went in together. The collapse was not reproduced on a small cluster, so I can't say which of them ended it.

| Cost | Change |
|---|---|
| The generator dealt files to machines one by one, so each commit touched hundreds of folders, and no two neighbours shared a run | It deals whole folders. This was the benchmark's fault, and is my guess for the 17,000 files a second |
| Each call at once is a connection with a handshake, and every lane made its head ask for a block | A head opens one block at a time |
| Each loader kept three commits of up to 512 KiB in flight. By arithmetic 200 of them queue for 43 s, and a client waits 30 | A window that halves when a commit takes over a second. A second commit starts only when it is full |
| Those commits stood in the log before everyone else's | They queue outside it, and it holds 16,000 of their names |
| Each file carried its session's receipt, which is as long as the rest of it | Once in a commit |
| A tree was cut into 32 runs for each worker, so on 600 into runs of 64 KiB | About 512 runs in all, where that makes them longer |
| A leader that heard nobody began to repair last copies at once | It waits 30 s if many workers in three racks fall silent together |

| | Before | After |
|---|---|---|
| Files a second, from 200 machines | Failed; 17,000 with a changed loader | About 110,000, and 84,000 with the start and the tail |
| Connections that the leader took, and dropped | 269,000 dropped in three tries | 3,219, and none |

The apply thread is now the limit, at about 8 µs a file. On a busy local machine the state machine and RocksDB alone took 4 to 6 µs a file in commits of 250, and 9 in commits of 20.
So the batching that a slow leader brings about is worth a factor of two. Sharing the start of paths in a commit would cut the log's bytes by half or more, and was not built.

Loaders that each spread over all workers, as the first failed try did, ran only on 21 machines: 267,000 files in 62 s. At 200 that step was cut off as it began. The import, whose 1,200 tasks all commit, did run there.

### The disks read twice the input

The old timeline had the answer: in the 12 s of planning, with no task running, each disk read 45 MB/s. That is three scrubbers at 16 MiB/s. A scrubber gave way if its worker had read since its last stride, 60 ms
before, and a task that is bound by its core reads far less often. It now wants 10 s of quiet. The disks read 1.97× the input before, 1.11× on 21 machines afterwards, and 1.20× on 200. Those figures include the shuffle.

### What broke at each size

| Size | What happened | What was done |
|---|---|---|
| 9 machines, with metadata nodes of one core | An election took a few seconds, but a client's calls waited 14. It had started hundreds meanwhile, and my guess is that each shook hands with the cold leader | Nothing. With 4 or 8 cores they waited 3.3 s |
| 21 | The load was bound by making the files, at 16,000 a second. Planning took 4.0 s for 3 million | [The leader remembers walks](planning.md#later-nights) |
| 200 | 1,139 moves began to rebalance the cluster in the load's last 80 s | [It waits for a load](rebalancing.md#a-fresh-load). That has not run at this size |
| 200 | **The shuffle took 160 s after the last map**, with every disk at its cap on operations and the cores a quarter busy. Reads were 13 KB | Nothing: see below |
| 200 | After the leader's death the job stood still for 44 s, while a follower that had never planned read 30 million names | Nothing. Followers could walk each job's input too, for four times the CPU |
| 200 | One live worker was given up, seconds after the disks' caps had been changed from outside | Its log was not kept, so the cause is unknown |

The rehearsal could not show the slow shuffle. With the same data on each worker, ten times the workers cut each map's output into ten times the slices: 4,700 for a machine's disk at 21 machines, and 45,000 at 200.
At 125 a second the latter take 360 s if none is served from memory or shares a read. I should have done that sum beforehand. With the cap on operations lifted, a night that also had a death took 96 s, though its plan was 15 s quicker.

At 400 TB a worker has 15,000 slices of 3.6 MB, whose seeks take two minutes of an hour. Here the shuffle's buffer was also shrunk, and its files were kept out of the page cache.
The case that remains real is a later night whose new output is too large for memory, and still has small slices. A source that read each batch once for many homes would cure it.
