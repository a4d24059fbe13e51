# Logs in segments, and one pass for late homes

Follows [shuffle-at-homes.md](shuffle-at-homes.md) and [second-copy.md](second-copy.md).

## The problem

Each output had a log of its own, batch after batch. A late or new home cost a source one seek for each batch. On 600 workers a first night took 6.2 times one read, with no worker dead.

## Why healthy homes were late

A source stopped holding batches for a home after 5 s and three times its last gap. The suspect was the pause before a home asks a quiet source again: 8 ms for each source, so 4.8 s at 600.
The release's `PullPlan` and `JobLog` were run against each other for a minute of a made-up clock. A first pull took four times as long as a later one, for its handshake.

| Sources that took one healthy home for late | 200 | 400 | 600 | 2,000 |
|---|---|---|---|---|
| Pulls of 2 ms: before its first pull; later | 0; 0 | 0; 0 | 0; 0 | 0; 2,000 |
| Pulls of 50 ms | 0; 0 | 100; 124 | 300; 396 | 1,700; 2,000 |

So the suspect was half right. The pause alone is enough at 2,000, but not at 600. There the cause is the first round, whose handshakes take over 5 s, while a home has no earlier gap to its credit.
A late home's pulls then wait for seeks, which makes it late elsewhere. This is a model: the run on 600 workers was not repeated.

The pause also capped a source with a small buffer at one buffer for each pause: 8 MiB in 4.8 s.

Patience now grows by 30 ms for each source. A source tells a home to hurry when a quarter of its memory has turned over since that home's last pull. The pause then falls to an eighth, and doubles back.

## The arithmetic

A source has 34 GB in 1,013 batches, 4 GiB of shuffle memory, and a disk of 200 MB/s and 8 ms. That makes about 64 segments. The disks are otherwise idle.

| | 600 workers | 2,000 |
|---|---|---|
| All homes late: a read for each batch | 81 min | 4.5 h |
| A read for each segment | 8 min | 20 min |
| **One shared pass** | 170 s of the disk | 170 s |
| A refill's seeks: each batch, on 12 lanes | 405 s | 1,350 s |
| Each segment, on 12 lanes | 26 s | 85 s |
| **Each segment, on 48 narrow lanes** | 6 s | 21 s |
| The new home writes its partition | 51 s | 43 s |

A refill is then bound by its home's disk or link. A segment is at most half of the source's memory, so with under 768 MiB of shuffle memory it has only two full batches, and gains a refill only that factor.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The index | A header before each slice, and 24 bytes of memory for each page of 64 KiB: 13 MB | An entry for each slice: 160 MB at 8,000 partitions. One for each partition can't find one output's notes |
| A segment's size | At most 2 MiB for each worker, so that a home's share fits one pull | Always 512 MiB: with 12 workers and 2,000 partitions, each pull would seek 166 times |
| When to spill | At three quarters full, and only a full segment that every home has pulled | Whatever is free: on full links that is one batch at a time |
| Who waits for the pass | Nobody inside a pull. The source says "ask again soon" | Blocking: sources that are reading would hold all of a home's lanes |
| When to share | From five homes, and one for each MiB of the segment | Always: after a rack's outage, 120 homes' own reads take 60 s, and a pass 170 |
| Making maps wait for every live home | No | It needs no log reads, but one stuck home would hold the memory of all jobs |
| A purge | Marks the segments, and rewrites each once | A copy of the output: it would leave its old records in every segment |

Lost attempts now leave records in shared segments. In a kept shuffle the next sweep rewrites those. Otherwise they go with the job.

## Measured

Local processes on eight cores of a machine with a load of 30 to 180, so trust the counts and not the times. Every answer was checked.

The busiest disk's seeks, with the same data on each worker and 1 MiB of shuffle memory. Each figure is one run, of `bench/run late-homes` or of the script that it was made from.
The versions did not alternate. In most runs with a pause the scheduler also gave up a worker or two, so those include a refill.

| Workers | 12 | 24 | 48 |
|---|---|---|---|
| A clean night: the release | 166, 169 | 180 | 198 |
| With segments | 165, 181, 163 | 169, 205, 178, 176 | |
| Three homes in four pause: the release | 981, 647 | 923 | 700 |
| Segments, each shared once at most | 247 | 509 | |
| Shared up to three times, and smaller pages | 582 | 311, 379 | |
| **And the pass waits for its last four homes** | 413 | 305 | |
| A night with nothing new: the release | 381 | | |
| With segments | 291 | 174 | |

So a pause costs 2.5 times a clean night's seeks on 12 workers, and 1.7 on 24, where the aim was 2. Runs differ by more than the last two steps gained.

**The sort,** 150 MB on six workers with 8 MiB of shuffle memory and uplinks of 3 MiB/s, both versions side by side: 43.5, 41.3 and 44.0 s for the release, and 43.3, 43.8 and 47.8 s with segments.

**A home's plan,** alone, for a refill from 2,000 sources of 48,000 maps. One run each.

| | Release | A queue of turns, and a new look only at the maps concerned | And ends kept encoded, and sets of cells shared |
|---|---|---|---|
| First night | 6.1 core-seconds, 21 MB | 1.0, 22 MB | |
| Each map adopts 40 outputs | 14.8, 851 MB | 9.4, 869 MB | 10.0, 424 MB |

That still grows with the maps. A manifest for each source can end it only once the source knows which of its kept cells a job uses, and today only the adopting maps know that.

## What failed

- At first a segment could be shared only once, and all pages had 64 KiB. On 24 workers the busiest disk then made 509 seeks and moved 34 MB. I took the cause to be new homes that came after the pass. With up to three loads, and smaller pages in small segments, it made 311 and moved 14 MB. The two changes were measured only together, in one run each.
- Before it was merged, `BatchMemory` could choose a batch for a spill while a save was writing it. The second write found no content and marked the batch empty, so a refill lacked records. A new test of merged segments failed once in 32 runs, and this cause was found by reading. `BatchMemoryTest` now shows it every time.

With 48 workers and the final rule for the pass, the busiest disk made 289 seeks with the pause and 201 without, in one run.
