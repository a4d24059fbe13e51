# Slow workers in a job

Its rules for sources, and how soon it acts, [changed after a run on 600 workers](nights-on-600-workers.md#false-verdicts). It has since become part of [one verdict](one-verdict.md).

## The problem

A partition has one sorted copy, so a backup reads from the same slow disk. With one of six disks at a sixteenth of the speed, a night of 8 s took 148, and 23 with that worker dead.

## Options

| Option | Verdict |
|---|---|
| Move only the unread key ranges, as pieces | The bytes would still come from the slow disk |
| Treat the worker as cut off | Costs just what a death does. But a first night would map all its input again, where 600 workers need only a 600th of its log |
| **Spare it, and do without it only if it is too slow a source** | Chosen |

A spared worker gets no task or partition of that job. Its unread partitions are refilled from the sources' logs, as after a death, and later jobs find them at their new homes. Pieces are what makes that cheap, since finished ones stand.
The job spares it if its share would take longer than two passes over those bytes and 5 s. So small jobs never move anything, and neither does a night whose cores are the limit.

## Simulated

A night of one phenotype, whose disks need 157 s. The trouble begins at 30 s, and maps cost next to nothing (`LongReducesTest`).

| One worker | 12 workers | 600 |
|---|---|---|
| Dead | 257 s | 247 s |
| At a quarter, a sixteenth, and a 256th | 256, 257, 257 | 247 each |
| At a sixteenth, and it doesn't know | 382 | Not run |

The column for 600 is from before the last changes to the rules for sources.

## On real processes

The probe has six workers with disks of 2 MiB/s, and 41 MiB of kept runs. One run each, on four cores of a machine under a load of 30 to 130. With all alike, the night takes 6.5 to 8 s.

| One disk | Before, on a quieter machine | Now | That worker dead, in the same sitting |
|---|---|---|---|
| At a sixteenth, known to be slow beforehand | | 24 | 16 |
| At a sixteenth, just restarted and not yet measured | 148 | 53, of which 22 to find it | 12 |
| At a quarter, likewise, before the last rule for sources | 36 | 32, with all alike at 35 under that load | |

That probe was unfair to the slow worker. Its cases ran one after another, so the death came when the partitions had moved already, and a sixteenth had been decoded again.
Each case now starts from the same stored cluster, the dead worker falls silent as the job starts, and all decode the same 61 MiB:

| Seconds, one run each, on four busy cores | With the next section's hints alone | With its quicker measurement too |
|---|---|---|
| Dead | 24 | 25 |
| At a sixteenth, known beforehand | 26 | Not run |
| At a sixteenth, not yet measured | 33, of which 18 to find it | 18, of which 5 |

The second column's runs decoded 52 MiB each, and shared their cores with a simulation, so its gap is within the noise. The fault `slow-home` passes.

## Writes, reads and repair

The fault `slow-home` failed although the job left the worker out: its output went through the same disk. Jobs alone knew who was slow.

| Option for a write under way | Verdict |
|---|---|
| Let it finish its block | No. 256 MiB at 1 MB/s is four minutes |
| The writer times its pipeline | No. It can't tell which member is slow, or whether the others are any quicker |
| **The leader tells the slow worker, which breaks off and takes the blame** | Chosen. Every released client already goes round a member that it is told to blame |

The leader *shuns* a slow worker only while the sound ones have three machines, and two racks if those are needed. So a cluster of three still writes, and no write is broken off twice.
Repair only prefers others, since for one group the slow worker may be the only choice. In the simulation a machine may stay slow for good, and the cluster must still heal.

Three things hid a slow disk from its own measurement:

- **No usual speed.** Quick disks with small requests are never measured, so there was no median. They now count with what they are seen to move.
- **Long turns.** Copying a job's table was one request of 16 s. Turns now last about a second on any disk.
- **Only finished requests counted.** On a disk at a 256th, eight of them take 80 s. A large one that has run for a second now gives a bound. So a stall of eight seconds counts as slow, where it was one sample.

## What the probe taught

| Version | At a sixteenth | What held it up |
|---|---|---|
| The workers' own measurements alone | 80 s | A worker knows its speed after three requests, and each took 14 s |
| Also reducers that mostly wait for their records | 40 s | Found after 7 s. But it was kept as a source for 14 s more |
| A source stays only if it can send its share in half the time that the partitions take to read | 53 s, under a higher load | Found after 22 s |

- **Adopting read whole logs.** A source verified up to 8 MiB of each output that a map adopted, which at this size is all of it. A later night took 43 s for that, with no partition at the slow worker. It now verifies a second's worth for each job.
- **The first rule for sources allowed them 5 s** that both choices must pay.

## Left

A measured speed turns after eight busy seconds, where a silence takes three. A shorter memory would move partitions for every stall. A stand-in or joiner that slows down after it was chosen is not replaced.
