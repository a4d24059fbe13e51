# Reusing decoded input

## Problem
The same files are scanned every night, and a night's time is that of reading them. Before building, arithmetic on the `night` shape
gave about 1.05 bits a call for lists or bitmaps without deflate, or 11% of the input, and 2% more for repeated headers. The shuffle,
about 8% of the input through uplinks of a fifth of the disks' speed, would then be the larger part: I expected 0.35 to 0.45 of a first
night. The size and the time were then measured on the built mechanism, not on a prototype. The kept form was 11.0%.

## Addressing it
Plans cut files in other places as soon as one file comes or goes, so a split can't be the key.

- **A position on every record**, so that any range is a filter. For BGZF a line's position is the block of the newline before it,
  and plain members make that harder. Every user's format would have to get it right too. Not built.
- **A fixed grid**, chosen. A task takes the 4 MiB cells whose middles its splits hold. The planner is untouched. The price is a search
  for a BGZF block at each border, and tasks that differ from their plan by up to 2 MiB at each end. The scan remembers a file's header, and
  the engine its first bytes, or each cell would cost two seeks.

## One copy or three
With one copy the scheduler must know where it is. That needs reports from the workers, block ranges in the core, and a weight against
balance, in which a miss costs nine times a hit. And a task whose borders have moved by a twentieth finds that twentieth on another
machine. At 11%, all three holders can have a copy within the 15% that was allowed. So idle workers pass packs on, the scheduler knows
nothing of it, and a death costs no decoding. Until the copies have spread, or on a cluster that is never idle, a task finds its cells
only if it runs where they were made.

## The first night
Writing 11% on a disk-bound night would cost over the 10% that was allowed. Packs wait in 64 MiB of the worker's memory, and beyond that
get 8% of the bytes read. **The benchmark's packs fit in that memory, and a real cohort's don't.** By arithmetic, a real first night is
up to 8% slower and keeps about 70% of the cells, the second decodes the rest, and only the third is fully covered. Decoding the rest on
idle disks would need the job's code after the job has ended, and was not built.

On `small` without throttles, nothing waits for a disk, and encoding is pure cost (see the kernel's figures). So a task on course to
take under a second keeps only its first 4 MiB.

## Deletion
A pack holds cells of many files, and 1% of withdrawals touches most packs. Rewriting them would move 22% of the data on each holder, so
dead cells are punched out. A pack can arrive after its source has gone, so each write brings on another round of reconciling.

## Did it pay?
The bar was a second night of half the first, and the first two runs missed it, at 0.54 and 0.60. The third nights of those runs took
0.52 and 0.45, though a worker died in them. The difference was in bytes across racks (150 against 111 MB), not in the kept form. I kept
the mechanism on that evidence. Plain text then took 0.25. My estimate had left out the sample, the reducers' time and the scheduler's backups.

## Reaching a third
A timeline settled what the earlier guesses had not. The runs below are single ones on a busy host (load 11 to 52), so only indicative:
1.86 GB of `night` in 4,000 files, disks of 5 MiB/s and uplinks of 3. That takes as long as the full shape, but fixed costs in bytes
count twice. Attempts' starts and ends came from a temporary log line, and the devices' load from their budgets.

| Second night, seconds | At `422ed2b` | After | What changed |
|---|---|---|---|
| Client, plan, table and sample | 0 to 4.0 | 0 to 1.8 | The sample, which reads source files on every night: [night.md](night.md) |
| Maps | to 9.4 | to 6.1 | 8.8% kept in place of 10.7% |
| The first reducer ends | 12.7 | 8.2 | 100 MB shuffled in place of 153: [scan-shuffle.md](scan-shuffle.md) |
| The last does | 21.5 | 12.0 | No backups in place of 8, so 77 MB crossed racks in place of 160 |
| The first night | 37.6 | 37.4 | |

The bottleneck is the uplinks, from the first map's end on. The backups had been the suspect, but their 50 MB are only 4 s of the 10 that
were saved. The uplinks also stood idle for the first 4 s, and the shuffle alone needed a quarter of a first night.

**Backups.** When maps outrun the uplinks, reducers start long before their input has arrived. The first few finish, set the pace, and the
rest look slow. Each backup then pulled a whole partition through the same uplinks. Now there are none while more than one worker, and
more than an eighth of them, are still receiving, nor for one reducer's time after that. I considered "none until every map is pushed",
but one slow home would then block all backups, its own included.

**What is left** is the busiest rack's inbound link. It took 7.6 to 10.0 s in three runs, where the mean was 6.2 to 6.8, and the
worst of those nights took 13.4 s. Boundaries come from 230 windows, drawn by input bytes, while the shuffle follows records. I expected
weighing windows by their output, or dealing neighbouring partitions to different racks, to even that out. A model of the generator
and the sample (40 seeds) said no:

| Busiest rack over the mean | Contiguous homes | Dealt by worker | Dealt by partition |
|---|---|---|---|
| Windows weigh the same, as now | 1.17 | 1.16 | 1.16 |
| By the square root of their output | 1.16 | 1.18 | 1.18 |
| By their output | 1.23 | 1.28 | 1.29 |
| The same weight, twice the windows | 1.14 | 1.13 | 1.13 |

A tenth of the windows fall in bgzip GT and would carry half the weight, so what is gained in bias is lost in noise. Twice the windows
cost what they save. None was built. With 100 partitions in a rack, the noise is a quarter of this.

## The scheduler's preference
Copies on all three holders need idle time, which a busy cluster lacks, and a new holder has none. So the scheduler now also knows.

- **Workers report all that they keep.** That is a range for each block, 8 million at full size, for every job however small. Not built.
- **The scheduler remembers where it last ran each task.** Lost in a failover, wrong after an eviction, and blind to the copies. Not built.
- **It asks**, chosen. At a job's start each holder gets its maps' stretches of blocks, and answers from the kept files' names and sizes.
  That is three small entries for each map. A job with a sample has the answers before its first map; others refile as they come.

A holder that lacks the form counts as busier by four times the task. The true price is nearer nine, but a task that is decoded
elsewhere also uses a disk that would have idled; I did not tune it. A scan started straight after a first night, with no time to copy and with
part of the form dropped (below), reused 79% of its input. One holder in three would have given at most a third.

The copies stay. With them a death costs no decoding, and balance is as free as on a first night.

## A backlog that overflows
The benchmark's packs fit in memory, so I cut the backlog from 64 to 4 MiB to see a real cohort's first night. It took 38.6 s against
36.9 to 37.0 without keeping, and the next scan found a fifth of its input uncovered, though the packs' share of the disk was not used up. Packs were written once a
second, and more than the backlog's spare quarter arrived in between. A disk of 200 MB/s would do the same to 64 MiB. Now a crowded
backlog is written at once. The share went from 8% to 9%, since the form is now 8.8% of `night`. I did not repeat the run after that.

That still left the rest to the next scan. [A follow-up](#the-follow-up) has since replaced the share.

## Brief tasks
Each brief task kept its first 4 MiB, which on `small` is a quarter of the input, encoded for a replay that was no faster than parsing.
Now a task keeps all if its job has under 256 MiB to decode, and otherwise only if decoding is slow. A task must know that before its first cell, which may be
a quarter of it, so it times the read of its first byte. Replaying `small` was slow because each file inflated its header again; that is cached now.

## The rack cache
Caches kept a removed file's chunks until they had been unused for 10 minutes, and the delete delay is one. Shortening that time would
send a hot file across racks again for each wave of maps. So a cache asks for the manifest of each group that it has on disk, every 30 s.

## Damage under confinement
A task used to remove a kept file that failed its checksum. Once tasks could write only to their own folders, that failed quietly, and the
worker refused the new cells as duplicates, so `ReuseTest` waited in vain for full coverage. Answers stayed right. I first blamed the rule
for brief tasks. Now the worker checks a cell that it is offered again, and replaces the file.

## Did it pay, at full size?
One run gave 0.38 on `night` and 0.12 on plain text. That halves the night, so reuse stays, but it misses a third, which the small runs above had
reached once in two. I had put five clusters on one VM to fit three seeds into a short sitting. They ran at half the pace that I had planned for, and most
runs were lost; one cluster at a time would have given as many figures, and cleaner ones.

## The follow-up
A real worker has 58 GB of form and had 64 MiB for it. What could not be written within 9% was dropped until the next scan.

| Option | Verdict |
|---|---|
| Write it all on the first night, in long runs | Not built. By arithmetic from the shapes' kept sizes, the form is about 40% of bgzip GT, so no run is long enough for such a cohort. On `night` it would add 9% to a first night that is at 1.17 of its floor, and on plain text 4% to one at 1.10 |
| The 9% share, and a follow-up for the rest | Not built. The share counted bytes, and on a disk of 200 MB/s a 4 MiB pack's two seeks add 76%. The benchmark, whose packs fit in memory, would never have shown that cost |
| A background job, or attempts that the worker starts | Not built. Both need the job, its staged table and its folders to outlive it, and a way to pre-empt them |
| **The runner goes over the refused maps again** | Built. A format needs only its split, and the runner has it loaded already. I had been wrong that the job's code was the obstacle |

So the first night writes nothing, and stops encoding at the first refusal. A small benchmark then has the same first night as a large cohort.
The price is a second read of the cohort, once, and that a worker which is never idle keeps almost nothing, where it used to take two nights.
The backlog went from 64 to 16 MiB, so that the full-size `night` benchmark overflows it too.

The follow-up asks its worker for leave after each MiB, and the worker writes its backlog before it answers. That one call paces it, pauses it and
tells it when the limit is reached. Copies from other holders wait meanwhile: a form of 40% fits the 15% once, and not three times.
Reading that path showed two older faults. A cell of nearly 16 MiB made a message too large to send. And each written pack fetched its group's
manifest, which by arithmetic is thousands a second on 600 workers. Those are now gathered for 10 s.

The runs here and below are single and only indicative: 1.8 GB of `night` on 4 × 3 workers, disks of 5 MiB/s and uplinks of 3, on 10 cores of a host at a load of 40 to 70.

| Backlog, against 14 MiB of form for each worker | Seed | First night | Kept, of the stored copies | Idle time for that | Second night |
|---|---|---|---|---|---|
| 64 MiB, before | 903 | 34.58 s | 9.2% | 33 s | 11.39 s (0.329) |
| 16 MiB | 903 | 34.56 s | 9.2% | 43 s | 10.92 s (0.316) |
| 1 MiB, in a temporary build | 904 | 34.66 s | 9.1% | 74 s | 11.40 s (0.329), with one copy |

Before the last of those second nights, `--one-copy` deleted two of each group's three copies. It reused 1,567 MB of 1,801, where a scheduler
that ignored them would find a third. Holders without the form took the last maps, which ended at 10.0 s in place of 6.5; the uplinks hid that.
My limit of five minutes cut that run off in its next scan, so its outputs were not compared.

With the product's 16 MiB and 33 MiB of form for each worker (`--bytes 1200000000 --seed 907 --racks 2 --workers-per-rack 2 --disk-mib-s 20 --uplink-mib-s 8`,
at `79e47e6`), the first night took 18.19 s against 18.56 with `--no-reuse`. The second took 5.89 s and reused 1,215 MB, and all outputs were the same.

Another run disturbed the follow-up: 1 GB on three workers, with disks of 12 MiB/s, which it was reading at 34 MB/s together. A one-file scan beside it took
0.9 s, against 1.0 to 1.4 s on the idle cluster. Under a long scan it fell to 2 MB/s within a second, and then to nothing. Then a tenth of the files were
removed under it, with a delete delay of 2 s. The next scan reused 838 of the 853 MB that stayed and gave the bytes of `--no-reuse`, and `fsck` was content.
I did not look into the other 15 MB. Each removed file costs the follow-up about a second of retries, so the script may have stopped waiting too early.

## The second night's timeline
From `bench/second-night --trace`, for the first row above:

| Seconds | What runs | Links into the racks |
|---|---|---|
| 0 to 0.3 | The client and the plan | Idle |
| to 2.4 | The new table: a holder's disk, the uplinks and each worker's disk, one after the other | Idle but for 0.7 s |
| to 2.9 | The sample, whose mapper needs the table | Idle |
| to 7.1 | Maps, which keep the disks busy | Half used for a second, then full |
| to about 10.3 | The rest of the shuffle. The first reducer ends at 9.1 | Full |
| to 11.4 | The last reducers, and their output | |

The busiest link works for 7.4 s. The deflated 2-bit genotypes, which define the uplinks' floor, would take 8.4 s. So the shuffle is below that
floor already, and the other 4 s are costs that don't grow with the cohort. By arithmetic a real second night is thus near a quarter of the first, and a
benchmark of 30 s is where a third is hardest. I built none of these, whose gains are arithmetic:

| Option | Would gain, of a first night at full size | Why not |
|---|---|---|
| Bit-packed sums, no repeated count, shorter record headers | 5 of 68 bytes: 0.015 | About 57 are the uncalled samples, carriers and sums, and the two lists are near their entropy. It would complicate two formats |
| Stream the table through the rack cache | 0.5 s: 0.014 | Nothing on a real night |
| Run a map in the rack of the partition that it feeds | Up to a third of such a map's crossings | Only the benchmark's maps lie within one file. A real one has 2,000 |
| Keep last night's boundaries | 0.5 s | Parts must be the same without reuse |

**Rebalancing.** That load left workers with 331 to 554 MiB, around a mean of 446. Rebalancing begins two minutes after a worker is 10% and one block of
256 MiB off its share. At this size none is, but at twice the size some seeds would be, and two minutes after the start is about when the second night runs.
That fits the blocks that appeared in the run of 0.38, though I did not repeat that run. Rebalancing is right to act: it takes repair's share, and the two
holders that stay still have the form. The benchmark was wrong to time it, and now lets it finish before the first night.

## The final series
At `18bbafe`, with one cluster on each VM, the second night took 0.27 to 0.29 of the first (all runs: `git show 0058348:docs/performance-kernel.md`). A cohort of twice the size did
not fit the VMs' disks, so the disks and uplinks were halved in speed to get a first night of over 60 s. That gave 0.27 to 0.30, and no approach to the quarter
that the arithmetic above predicts. It is a weak test of that, since the table and the sample cost bytes and so took longer too. The busiest uplink alone took 0.22 to 0.24 of those first nights.
