# How a task reads its input

All times are indicative: a 32-core machine with other builds and clusters on it (load average 40 to 90).

## The problem

A map reads thousands of small files that lie side by side. On a throttled disk each break in the sequence costs 8 ms.
From the page cache, each copy and each handoff between threads is CPU that the scan's kernel doesn't get.

## The design

The task announces its ranges. `ScanPlan` cuts their frames into pages of 1 MiB, and bridges gaps of up to 64 KiB, where
a skipped or removed file lies. A sweep of up to 8 pages is one open and one charge to the disk's budget. Gaps are read
locally but not verified, and never asked of another worker, since they may be holes. A read outside the plan loads only
the frames that it needs and doesn't move the scan.

Memory mapping was not tried. A truncated block would raise a fault in the middle of a copy, and bytes could change
between their check and their use.

## Wrong guess: read ahead always

The first version always loaded pages on a second thread. The test read one worker's 1,779 files (426 MB) from the page
cache five times a run, into a 256 KiB array; six warm runs each, alternating.

| | GB/s, wall | GB per CPU-second |
|---|---|---|
| Always on a second thread | 2.4 to 3.9 | 2.1 to 3.3 |
| On the task's thread while the disk is fast | 4.3 to 5.2 | 2.5 to 4.9 |
| A bare loop of read, CRC32C and copy, 1 MiB at a time (one run) | | 4.4 |
| The same with 256 KiB, and with 8 MiB | | 4.8, 3.5 |

So `SweepSize` starts with no read-ahead, and switches to sweeps of 8 pages on a second thread after two loads in a row
that were remote or slower than about 1 GB/s. The 8 comes from arithmetic, not from a trial: a seek then costs 1% at
10 MiB/s and 10% at 100 MiB/s, and longer sweeps would keep a small job's reads waiting.

## Hedging

Giving up on a holder after a second would make no progress where all three disks are busy. So `HedgedRead` keeps the
stalled stream, asks the next holder too, and lets the first chunk decide. A holder that is only waiting for its disk
sends empty chunks, which restart the timer. The price is that a limping holder that still answers is not overtaken.

## Not explained

Scans of a 378 MB folder reported 391 MB of input with one reducer and 403 MB with eleven, which adds a sampling phase.
A test shows that a scan of packed files reads each byte once, so the first 3% probably lies elsewhere, perhaps in backup
attempts. It was not traced.
