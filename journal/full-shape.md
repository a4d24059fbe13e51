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

## What is left

The runs on fresh data are in [the manual](../docs/performance-scale.md#the-full-shape). They leave three problems.

**A death reran 213 and 220 maps, where the run before TLS reran 19.** Maps that run again are not relayed, so each of their new sources gets 600 new
connections at once. I suspect that it then misses its readers' 3 s, and loses its own maps in turn. I did not confirm that.

**1,000 workers collapsed.** Two were given up in the job's first 57 s, and 783 in the next ten. Small pushes fall due 60 s
after a job starts, on a million routes, and each opens a connection. The workers' VM that I looked at had no idle core. The leader had three, though its tunnel was
using nearly a whole one. Every scan that went well had ended within that minute, and both that collapsed with 600 workers had run past it, so the fixes above may
have moved the cliff more than removed it. It fits that the first scan of 200 workers, whose pushes fall due after 8 s, took nearly as long as that of 600. The next things to try are to make no small push once the sources are known, and to send small pushes through the relays.

**The scheduler's first second.** In the simulation it is 121% busy as 20 jobs start. A third of that filed the 15,000 maps, and over a third chose the first
tasks. Skipping choices for full workers and locating each group once an event (`fc8e51a`) made no difference that showed: 122% before with 10 million files,
121% after with 100 million, on a host whose load went from about 25 to about 100. The real scheduler's busiest second was 40%.

## Two mistakes of set-up

To profile one worker I started it as a rack of one, which gave it an uplink of 2 MiB/s in its rack's shared budget. Scans of 200 workers went
from 16 s to 64 s, and I searched the day's commits for the cause. Later a profiler's option reached a runner that was not allowed to write
the file, so that worker's attempts failed in the two scans above. No figure in the manual comes from either.
