# How the client writes

All times are indicative: 5 metadata nodes and 12 workers on one disk of a 32-core machine, with other builds and
clusters on it (load average 30 to 95).

## Frames get their address last

A frame's checksum covers its block and offset, so it can't be resent as it is. A lane therefore fills pages without
addresses, seals frames as it sends them, and gives them to their files only when they are acknowledged. A full block
and a broken pipeline are then the same step: open another session, and go on from the first unacknowledged frame.

The lane waits for a block's last sync before it opens the next. With 8 MiB blocks that shows: one 300 MiB file took
3.8 to 4.6 s, against 2.1 to 2.5 s with the default size. Overlapping the two sessions is not done.

The first version gave up after 7 broken pipelines, with no pause. With 10 of 12 workers killed, it used them up within
a second, before the leader had noticed, and blamed a refused connection. With growing pauses, the same trial ends
after 4 s with the real reason: two live machines.

## One file at a time, from 64 threads

4 KiB files. The first version gave each close its own session and commit, and reached about 2,000 files a second. Taken
apart, the sessions alone ran at about 4,000 a second and the commits alone at about 4,300, each near 15 ms a call, so
neither was the one to fix. `SmallFiles` lets closes that are waiting share both, in at most six flights at once.

| Alternating, warm rounds of 9,600 files | Files/s | p99 of close, ms |
|---|---|---|
| A session and a commit each | 1,900 to 2,300 | 66 to 96 |
| Shared | 3,200 to 5,500 | 26 to 49 |

This helps threads of one client only. Sixty-four separate processes still pay the first row's price.

## Spreading a tree

A scan of slow disks lasts as long as its fullest worker. If every worker heads the same number of bytes, an even
schedule exists whatever the other two copies do, so `Spread` balances heads. It plans 32,768 files at a time.

The first version used runs of a fixed length, and counted a file as large from a 32nd of a worker's share. One of five
seeded Pareto trees missed the test's 2% bound. My guess was the short tails of cut files; changing those didn't fix it.
Shortening runs as a worker nears its share, and counting files as large from a 64th, did. On a real put of 1.5 GB in
7,565 files, the workers headed 127 to 130 MB each, and held 349 to 452 MB with all copies.

| `roost put` and `get`, client start included | Seconds |
|---|---|
| Put, 1.5 GB in 7,565 files | 3.3 and 4.6; 36 `dd`s synced about three times those bytes in 2.5, at another moment |
| Put, 150,000 files of 100 bytes | 2.3 to 3.2 |
| Get, the 1.5 GB | 1.5 to 3.5 |
| Get, the 150,000 files | 4.1, mostly in the kernel |

Under this load a command that does nearly nothing took 0.7 to 1.4 s. Neither load target (80% of the disk, 100,000 tiny
files a second) was reached here, and both need a quiet machine to judge.

A profile of the slow get showed almost no time in Java code: the optimising compiler took most of it. With
`-XX:TieredStopAtLevel=1`, user time fell from 9 to 3 s for the get, and from 10 to 4 s for the tiny put, and both ended
sooner. Puts that run for minutes were not compared.

## A bad local file doesn't stop a tree

Stopping at the first dangling link would waste hours of a large put, which can't resume. So such files are named, left
out, and make the put exit 1 at its end.
