# Asking early, and staying warm

Follows [analysts-first.md](analysts-first.md).

**The problem.** Beside a warm first night on 600 workers, reads had a median of 23 ms and a p99 of 272, and closes 115 and 1,290. On a cold night the closes' p99 was 9.8 s. The targets are 100 and 500.

Unless it says otherwise, each figure here is one run on four cores of a busy machine, without start-up caches. Nothing here has run on many machines.

## When to try again

A second try began after six times the mean. The slow transfers raise that mean, so the worse the tail, the later the help came.

| Option | Verdict |
|---|---|
| The ninth decile | A transfer that a second try has saved takes the wait and a bit more, so one slow holder would push the wait up step by step. Not built |
| **Three times the median** | Chosen. One multiplication for each transfer follows it |

More small reads are now raced, so the loser may finish. It keeps its connection, and its holder is no longer asked last for 15 s.

| p99 in ms, before and after | Read | Close |
|---|---|---|
| Twelve workers, one of them always paused, for 0.2 to 0.8 s | 94, 77 | 810, 340 |
| Four workers with such pauses. Most pipelines have the paused one | 62, 64 | 651, 629 |
| Four test disks of 20 MiB/s beside a night, with the changes below too | 807, 341 | 509, 578 |

## Cold heads

The busiest analyst makes 58 closes a second, so she moves to a new head every four seconds. All her closes then waited for three handshakes, a log entry and a new file on three disks.
Nine workers had each sync take 30 ms, one at a time, and one client made 60 closes a second.

| | p90, ms | p99 |
|---|---|---|
| Before, twice | 301, 281 | 558, 480 |
| The next head is readied ahead, a second try goes to the last one, and a small write opens no further group | 273 | 434 |
| And a head's passes overlap only after three times their median | 208 | 249 |

**A wrong guess** was that the first step would do. A new head began with a patience of 10 ms and never had over 100, so on a slow disk its passes overlapped, and each took a further new block.
The price is that a head's files of up to 64 KiB stay in one group for a block's life.

## Follow-ups

A follow-up took the least busy worker near its table, which beside a night differed from stage to stage. Now all with one table try the workers in one order, two to a worker.
**No gain was shown.** On four workers, which all had the table, five follow-ups beside a night took 10 to 16 s before and after, with full cores and test disks. Their tasks waited at most 0.4 s for a place.
Each stage reads the staged table once to verify it, which a test disk charges: 1.1 s of a stage at 20 MiB/s.

## What was left alone

| | Why |
|---|---|
| A lower priority for runners | With nice 0 and 10 in turns, reads had a p99 of 122, 126, 120 and 118 ms. Local nodes have scheduling groups of their own, so this says little of a machine with one worker |
| Admitting handshakes by owner | Beside 640 clients, others' p99 stayed under 80 ms. A crowd that connects all at once was not timed |
| Names by ID | They need an index from IDs to places in the kept output, which every night would pay for |
| Provisional REFs | The named places don't show a batch's strand, and the stage that compares batches looks only at `--region` |
| Ranges through S3 and the mount | A range of 64 KiB took 1.2 ms and a look-up 0.8. Both profiles are flat, and a read passes between threads about seven times. Overlapping the two would still leave more than SeaweedFS's 0.9 |

## Against the release

An idle machine of 32 cores ran `b78623a4` and `246df043` in turns, once each: `bench/run load analysts --cohort-flags='--bytes 2g' --job-gap 2 --worker-flags='--disk-mib-s 100'`. No call failed, and every answer was right.
The nights are so short that a p99 is nearly the worst call.

| p99 in ms of read, `ls`, close; the slowest follow-up in s | Release | Now | The step's seconds |
|---|---|---|---|
| Idle | 23, 9, 44; 2.8 | 24, 12, 32; 2.0 | |
| First night | 66, 17, 75; 4.0 | 65, 14, 78; 2.9 | 5.3, now 4.1 |
| Later night | 86, 30, 102; 4.0 | 40, 18, 48; 2.7 | 3.7, now 3.1 |
| Bulk load | 218, 192, 293; 4.2 | 128, 116, 141; 3.1 | 13.0, now 9.1 |
| A worker dies | 104, 10, 119; 7.3 | 56, 12, 147; 2.8 | 8.0, now 7.0 |
| The leader dies | 3,155, 3,149, 3,163; 7.3 | 4,702, 4,034, 3,147; 7.6 | 8.2, now 11.3 |

The leader's death was worse for reads and for the night, and one run doesn't say why.

**4,000 closes a second is missed.** From 64 clients there were 2,295 and 2,116, for the release's 1,535 and 1,391. A close takes 27 ms and would need 16.
By the code it waits for one pass and one log entry before its own, and for four syncs in a row: the block, the followers' log, their mark, and the leader's mark. The profile is flat: the state machine has about 150 µs of the leader's 1 ms.
