# One queue for each disk

## Problem

- A runner had one turn for sweeps, whatever the number of disks, so four disks scanned little faster than one.
- On a real disk, repair's share went by bytes, from a guess at the slowest disk. Its reads went through the kernel's read-ahead, which nobody charged, and any number
  of them could read from one source. A job that they crowded out then moved few bytes, and so seemed not to want the disk.
- A scan, the scrubber and repair all filled the page cache.

Runs here are real processes on one busy machine, with a load of 25 to 130 on 32 cores. Each worker's disks were ext4 on loop devices, which a cgroup capped from outside,
reads and writes separately and at 125 operations a second. Roost's throttles were off, the cache was dropped first, and bytes are the devices' own counts.
The cohort was 1 GiB of plain VCF in 250 files. Nothing here ran on a disk with an arm: figures for seeks are arithmetic.

## Measuring a disk

[The first scheduler](io-scheduler.md) rejected timing repair's accesses, as writes take no time until their sync, and a time among other requests is mostly their wait.
Both objections go if one request has the disk at a time, and a write is its write-back.

| Option | Verdict |
|---|---|
| A cost of bytes and operations, with rates learnt | Two unknowns, and a cloud disk's limit is the larger of the two and not their sum |
| Runners send their reads to the worker | A call and a copy for each read, also from the page cache |
| A lock on a file | Not fair, and a paused holder stops everybody |
| **A lease in shared memory, with a claim on the next turn** | Chosen, and the only one built. An overdue lease opens the disk to all |

Processes look for a free disk every millisecond, and threads of one process hand it over at once. A turn is 0.2 s of the measured speed: at 200 MB/s and 8 ms, the old sweeps of
8 MiB would lose 16% to seeks, and 32 MiB loses 5%. Repair's next turn is due after its last one's time divided by its share. In a model that gives it 14 to 16% at 5 to 2,000 MiB/s,
with 1 to 40 streams (`DiskTurnsTest`).

I meant short requests to get an even share beside long ones. In the model a stream of them took 63%, as each one overtakes. I kept that: a small job's reads go first, and a long
request is overtaken only for eight times its own length.

## Reading exactly a range

Sixteen reads of 8 MiB, on a loop device with a read-ahead of 128 KiB and requests of up to 1,280 KiB, once each:

| | Requests | MiB read | CPU, ms |
|---|---|---|---|
| A plain read | 145 | 160 | 45 |
| `FADV_WILLNEED` in steps of 512 KiB, as before | 256 | 128 | 90 |
| **`FADV_RANDOM`, then a read** | **144** | **128** | **77** |
| `O_DIRECT` | 256 | 128 | 8 |
| `O_DIRECT` into huge pages | 112 | 128 | 3 |

Operations count on a capped disk, so the advice went. Direct reads cost far less CPU, but need aligned buffers and a file system that has them, and never warm the cache
for a small job. At 25 MiB/s a core the difference is under 2% of it. So a second descriptor loads the range into a small buffer that nobody reads, and Java's read then copies.
`mincore` says first whether the range is cached, and then no turn is needed. It also replaces a guess from timings of how far to read ahead.

What a scan has loaded is dropped again, after the first sixth of the worker's memory. With `--memory 1g` four workers kept 653 MiB of 1,048 read, where 683 are allowed, and the scan took
35.2 s against 35.8 with all of it kept.

## Repair beside a scan

Five workers at 8 MiB/s with a read-ahead of 8 MiB. One is killed, and the scan starts once repair has.

| | No repair | With repair | Time that repair took | MiB read | MiB left in the page cache |
|---|---|---|---|---|---|
| `0058348` | 35.2 s | 49.2, 50.7, 52.4 s | 28 to 33% | 1,331 to 1,359 | 1,777 to 1,905 |
| The queue | 35.8 s | 40.6, 40.3, 40.3 s | 11 to 12% | 1,152 to 1,200 | 1,018 to 1,036 |

The script lost a fourth run's figures. With the loop devices' own read-ahead of 2.5 MiB the release took 40.1 s and the queue 39.5, so most of the old loss was read-ahead.

The queue alone limits repair's streams at a source's disk. An uplink is shared by connection, so across racks a source also serves only four. That has a test, and no measurement.

## Idle repair: a second lane

| | Repaired | Seconds | MiB/s |
|---|---|---|---|
| `0058348` | 535 MiB | 33.8 | 15.8 |
| One turn for reads and writes | 681 MiB | 63.2 | 10.8 |
| A lane of its own for write-backs | 490 and 672 MiB | 45.7 and 44.4 | 10.7 and 15.1 |
| And the scrubber yields to other workers' repair | 455 MiB | 25.7 | 17.7 |

These disks read and write at once, as many real ones do, and one turn gave that up. While jobs want the disk, repair's writes still use the readers' lane, so that their time is their own.
Placement differs between runs, and with five workers it decides much, so these rows are only a guide. The last run took 1.25 times what its busiest disk needed, but 1.8 times
an even spread. So the target of 1.5 is missed here, as it is by the release.

## Idle repair: the busiest disk

A group is copied whole, from one source to one target, so repair lasts as long as the busiest disk needs. Targets were chosen by their number of moves alone, and
the source followed from the target's rack. In a model of one death among twelve workers, 500 draws each, the busiest disk had this many times an even spread:

| Choice of target | Groups of like size: median; ninth decile | Sizes that vary by 40% |
|---|---|---|
| Fewest moves | 1.72; 2.10 | 1.89; 2.33 |
| Fewest moves of the target and its source together | 1.55; 1.81 | 1.80; 2.13 |
| The same in bytes, the largest group first | 1.53; 1.75 | 1.59; 1.88 |
| **The fewest bytes at the busier end, the largest group first** | 1.47; 1.74 | 1.53; 1.80 |
| And groups that must cross racks first | 1.51; 1.79 | 1.58; 1.80 |

With 24 equal groups and 11 disks, 1.38 is the least possible. At 600 workers most disks have one group or none: with the first rule some disk had more in 52% of deaths, and with the second in 13%.
The second rule ran once on twelve capped machines, with groups of 0.2 to 1.1 GB: 15 GB took 48 s, or 1.85 times an even spread, which is just what one source needed for its 2.5 GB.
The chosen rule took 42, 42 and 45 s for 16 GB, or 1.51 to 1.61 times an even spread; its busiest disk needed 39 to 43.
Going lower would need a group's blocks to go to several targets, which groups are there to prevent.

## Several disks

Three workers of 8 slots, at 4 MiB/s a disk, with blocks of 8 MiB:

| | One disk | Four disks | Gain |
|---|---|---|---|
| `0058348` | | 85.4, 86.0 s | |
| A queue for each disk, and read-ahead on several at once | 93.7 s | 32.7, 30.5 s | 2.9 to 3.1× |
| And short sample tasks | 94.4 s | 29.1, 31.6, 31.1 s | 3.0 to 3.2× |

With throttled disks of 2 MiB/s and 600 MB, the release gained 1.3×, the queues 2.71×, and the short sample tasks 3.06×. A sample task reads one window at a time, and three groups made
three tasks, which took 8 s of the 42.

The target of 3.5× is missed. In a trace the disks were about 90% busy through the maps, but one worked for 36 s and another for 22: a worker reads about 50 blocks, and the scheduler
doesn't know their disks. With blocks of 32 MiB, ten to a worker, the scan took 35.7 and 36.7 s. Three times the slots gave only 34.1 and 35.7 s, and read a tenth to a fifth more, probably for backup attempts.
At the real size that unevenness is a few per cent, by arithmetic. But there a block is longer than a task's read-ahead, so N tasks keep K disks busy for N / (N + K − 1) of the time:
2.9× with 8 slots, and 3.7× with 32. Choosing a worker's next task by its idlest disk would mend both, and was not built.

The unevenness had a simpler cause too. Blocks took the disks in the order in which they were opened, so the blocks of one group, which a task reads, fell on them at random.
Each group now goes round the disks by itself. On three separate machines, with loop disks of 6 MiB/s and 3.3 GB:

| | Seconds | MB/s while the maps read, of 75 | Last map ends, s |
|---|---|---|---|
| One disk | 202.7 | | 186 |
| Four, in order of opening | 72.5, 73.6 | 73 | 56 to 59 |
| Four, by group | 66.4, 69.5 | 75 | 56 |

Most of that gain is a quicker reduce, which came at the same time. **Wrong guess:** that the queues were still what kept the gain at 3.0×. The disks are at their cap for 46 s,
and the other 20 are the night's fixed costs, which four disks don't shorten. So the [final runs](earlier-figures.md#several-disks) are two and a half times as long.

**They gained no more: 2.9 to 3.0×.** The fixed costs were not all, then. Four disks stay near their cap for 125 s, but read an eighth more than one does, which I didn't trace, and the last maps and the reduces take 35 s.

## What it costs where nothing is slow

Six workers, 800 MB in 4,000 files, all in the page cache; before and after the queue and [the launcher's one profile](memory.md) together, in turn on the busy machine. Medians:

| | Runs | Before | After | Workers' and runners' CPU |
|---|---|---|---|---|
| Scan | 15 | 0.64 s | 0.63 s | 2.64 to 3.06 s |
| `put` | 5, and 3 | 2.55 and 1.85 s | 2.26 and 1.85 s | 7.5 to 7.9 s, and 6.0 to 7.5 |
| `get` | 5 | 1.38 s | 1.57 s | 1.24 to 1.68 s |

I didn't separate the two causes of the extra CPU. Loading 1 GiB onto five capped disks of 25 MiB/s took 31.5 s before and 31.1 after.
