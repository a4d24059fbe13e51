# Analysts first

**The problem.** On 600 workers, a close took up to 14 s beside a night, and `ls` waited behind a load. The benchmark's bystander used one file, one client and a light load.

`bench/run analysts` now has ten analysts with credentials of their own. Their calls fall due at random times, are timed from then, and favour a few files and genes.

All figures here are from four cores of a machine whose load was 10 to 170 on 32. That load changed the same night's time fourfold, so the scenario's runs can't be compared. The disk trials and the CPU counts can.

## Closes beside large writes

**A wrong belief:** that large writes were paced. A writer syncs every 3.5 MiB, the pacer's unit is up to 8, and a sync's rest was left to the sync. So on any real disk the pacer never ran, and each stream put megabytes ahead of a close.

| Option | Verdict |
|---|---|
| Short turns while a sync waits | It needs shared state for the runners, and each turn costs a seek |
| **The same turns, written 20 ms at a time** | Chosen. The disk has one piece before it, and the kernel puts a sync between two |
| Write back before each sync, and go on appending | No gain by reading: the sync takes the newer bytes with it |
| **Stop appending until the write-back ends** | Chosen. The socket's buffer hides part of the stop. A lone `put` of 200 MiB took 2.0 s for 1.8, so a worker does it only within five minutes of a small write |
| Small closes in a file that is written in place | Not built. It would be a second stored form of a block |

Three workers ran on ext4, over a simulated disk of 40 MiB/s with seeks of 8 ms. A close of 4 KiB fell due every 250 ms. One run each, with 40 or 180 closes:

| Median and p99, ms | Before | After |
|---|---|---|
| Alone | 34, 40 | 33, 53 |
| Beside one large write | 319, 459 | 150, 196 |
| Beside four | 901, 1,362 | 241, 318 |
| Beside a job with a reference of 256 MiB | 30, 122 | 40, 398 |

References and cached chunks are now written back in turns too, a reference behind its tasks' backs.
**The last row shows no gain.** The disks' counts say that the kernel never wrote the old build's copy within those 45 s, so it met no flush at all. An earlier trial that met the flush of 512 MiB had a p99 of 3,775. That one was not repeated.

## Heads and holders

A client went round all heads, so among 600 nearly each close needed a handshake and a new block. It now gives each head a megabyte, and moves on early if a second try elsewhere wins.
A small read prefers a holder to which a connection is idle. Neither can show on six workers, and neither was measured.

Choosing the head by the owner's name would let her separate clients share syncs. It would also send a crowd to one worker, so it was not built.

## The log

A loader's commit had about 9,000 files, and the leader admitted 4,000 at a time. So each was rehearsed, replicated and applied before the next began, and a read could wait for all 9,000.
Commits now have up to about 2,000, and one is rehearsed while another is applied.

| Option for reads | Verdict |
|---|---|
| The leader answers from what it has applied | It must then hold the commit index back from its followers, whose reads get slower |
| **Small commits, and reads at a follower** | Chosen. A follower that reads is told of commits alone, and passes on the leader's word of silent workers |

A follower spent 15 µs on applying a loaded file. By its profile:

| Share of its CPU | Cause | Change |
|---|---|---|
| 23% of a load | Looking whether each name was touched since the request | One row has the last touch of any path |
| 5% of a load | The same absent row, for each file | An entry remembers its last 256 rows |
| 10% of closes | Searching each folder for purge marks | A few names are looked up directly |

None changes an answer. **No gain in CPU was shown.** A third `put` of 100,000 tiny files cost the five nodes 92 µs a file, against 117 before, but the second cost 107 against 94. Compiling dominates both.
The overlap needs spare cores to show: by arithmetic it takes the serial part from 30 µs a file to 15 or less, or 4.5 s for 300,000.

## Closes a second

With 64 clients on a new cluster, the rate goes from 600 to 1,060 in 90 s, as the code is compiled. So the start-up cache's rehearsal now has 6,400 closes and a small load.

| Closes a second, and all processes' CPU for one in ms | The first 10 s | The next 10 s |
|---|---|---|
| Before | 637, 619; 5.6, 6.1 | 854, 826; 4.4, 4.6 |
| After, without that rehearsal | 579, 618; 6.6, 6.1 | 826, 810; 4.5, 4.5 |
| After | 590, 531, 551, 551; 6.6 to 7.3 | 972, 910, 911, 952; 3.9 to 4.1 |

**4,000 a second is not shown.** At 4 ms it needs 16 cores. The state machine is over a quarter of that, since six copies of it run: one rehearsal and five applications.

## The scenario

Six workers had test disks of 20 MiB/s, with 50 reads, 10 listings and 10 closes a second, and a follow-up every 5 s. That is five times their share of the target's rates, and twenty times for follow-ups. Every answer was right, and no call failed.

| p99 in ms of read, `ls`, close; the slowest follow-up in s | Before, at a load of 10 to 20 | After, at about 100 |
|---|---|---|
| Idle | 95, 9, 207; 1.9 | 125, 38, 234; 5.5 |
| First night | 360, 47, 304; 5.4 | 576, 363, 894; 61 |
| Later night | 272, 104, 288; 6.5 | 284, 195, 423; 41 |
| Bulk load | 662, 625, 821; 4.7 | 383, 223, 796; 11 |
| A worker dies | 388, 50, 843; 7.6 | 354, 143, 1,040; 49 |
| The leader dies | 3,313, 3,200, 3,992; 8.7 | 3,153, 1,743, 3,433; 53 |

In the second run the cores were short, and the follow-ups piled up. **So the targets are not shown.** On these test disks a read waits for two pieces of 50 ms even from the page cache, so 100 ms needs faster ones.

## Ranges through S3

A small read now takes one turn on the disk's threads, where it took three. A range of 64 KiB went from 2.4 ms to 2.0, both still falling after 8,000 requests. SeaweedFS took 0.9.
Each range asks a quorum for the file first. Reading from the last known place during that look-up would hide one of the two. It was not built.

## Left

[asking-early.md](asking-early.md) has the scenario on an idle machine, and [lagging-followers.md](lagging-followers.md) what reads at followers did on 600 workers.

- If a region's home dies, a follow-up waits until its whole partition is filled again.
- Follow-ups with new samples, names by ID or provisional REFs still read all that is kept.
