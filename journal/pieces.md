# Reduces in pieces

## The problem

A part was one task. A scan of 24 diseases in one small file had one part, and ran on one core. At the other end, the phenome night is about 600,000 core-minutes in 2,000 parts:
they would fill 2,000 of 4,800 cores for five hours, and a late death would nearly double that.

## The design

A kept pipeline states what its reducer costs. When the maps are done, the leader cuts each part into key ranges, from the sample that cuts the parts. Each range is an ordinary reduce task.
A *join* task for each part may append a trailer, and logging its result makes each file from the pieces' extents.

- **The cost comes from the job's first task,** which has read the table for its check. The command doesn't know which columns are diseases.
- **The cuts are logged with the parts,** and depend on no worker, so Parquet's row groups are the same after any failure, and with or without reuse.
- **Until the join, a piece's bytes are one file** in the hidden folder. A name for each of its files would cost 100 million creations and removals a night. With no name, a failed job would need a new way to free them.
- **A piece's note and file list have rows of their own,** which a new leader and the job's last entry skip.
- **Cells keep a key for each 16 KiB of output,** up to 2,048. With the earlier 32, a gzip file of any size gave 32 pieces at most.
- **Partitions no longer follow `--reduces` downwards,** or one part would put the whole shuffle on one disk.

## Options, by arithmetic for the phenome night

A note has about 16 KB, and text has 1,000 files for each piece, at about 50 bytes each in the log.

| Option | Tasks | Length | Notes | Extents as text | Verdict |
|---|---|---|---|---|---|
| Parts alone | 2,000 | 5 h | 32 MB | 2 million | The problem |
| Pieces of a minute | 600,000 | 1 min | 10 GB | 600 million, 30 GB | Too much for the log. It also needs millions of sampled keys, and the leader holds 400,000 |
| Eight threads in a piece | 75,000 | 1 min | 1.2 GB | 75 million, 4 GB | The best figures. But tasks would need several slots, and the reducer threads of its own. Not built |
| A first pass that counts each key's cost | Any | Exact | The same | The same | Reads what is kept twice: 170 s, which is a quarter of a night of 100 phenotypes |
| **Pieces, up to 100,000** | 100,000 | 6 min | 1.6 GB | 100 million, 5 GB | Chosen |

So a death loses under a minute of a worker only up to 100,000 core-minutes, which is about 170 phenotypes of that size. On the phenome night it loses three minutes on average.
[Threads now close that gap](phenome-night.md#one-piece-at-a-time), and leave the rest of this design as it is.

The scheduler then holds about 50 MB of tasks, the job's record has 1 MB of keys, and the log takes 14 results a second. A file has 50 extents. As Parquet, the extents come to 100,000 in all.
The finisher still reads all notes by itself, which should take half a minute. Joins could add up their parts' notes first.

## Measured

**Simulated,** with the real scheduler and keys sampled at random (`LongReducesTest`). The death is silent, at 80% of the ideal time, and refilling a home takes no time.

| Workers | Ideal | Tasks | Clean | With the death |
|---|---|---|---|---|
| 12 | 300 s | 48 parts | | 941 s |
| 12 | 300 s | 960 pieces | 311 s | 322 s |
| 600 | 720 s | 98,400 pieces | | 739 s |

The last has four sampled keys for each piece, so their lengths differ widely. Starting the largest first hides that.

**On real processes:** four workers on eight cores of a busy machine, and one gzip file of 5,000 samples with 24 diseases, in one part.

| 2,000 variants, with a full fit for each row | First scan | Later scans |
|---|---|---|
| `88ea96df` | 58.0 s | 54.9 and 56.3 s |
| 35 pieces | 10.5 s | 5.9 and 5.5 s, at 5.4 cores |

These were not alternated, and a new rule for BETA came between them, which probably halved the work. So the gain of pieces alone is the 5.4.

With 20,000 variants and the tiered test, in 128 pieces, a warm scan took 5.2 s. Stopping a worker mid-way made that 7.5 s, and stopping the leader 12.0 s, in one run each. The bytes were the same in all of them, and so were
Parquet's through both deaths and with `--no-reuse`.

**The price.** Every worker now compiles the reducer. The first of those scans took 115 core-seconds where a warm one took 27.

## Wrong guesses

- The finisher first ran beside the joins. The random-fault test showed that its counters then depended on timing, so it waits for them.
- I had planned to join inside the last piece's entry. A piece left from an earlier attempt of a map could then be joined to new ones, so the scheduler says when.
