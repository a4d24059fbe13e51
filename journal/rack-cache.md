# The rack cache

## Problem

Every worker wants one file at once. The runs below use 30 worker processes in 6 racks, 10 MiB/s disks with 8 ms seeks,
10 MiB/s uplinks and a 100 MiB file, which one disk reads in 10 s. One client reads through each worker. Each is a single run on a
busy shared machine. Four racks lack a copy, so four crossings is the least possible.

| How it was read | Time | Copies across racks |
|---|---|---|
| Without the cache | 261 s | 20.0 |
| Declared as shared | 21 s | 4.0 |
| Undeclared, heat counted by chunk | 43 s | 4.0 |
| Undeclared, heat counted by extent | 22 s | 4.0 |
| Declared; after 8 s a holder is killed, and another holder and a cache owner are paused | 36 s | 4.5 |

The first row was an accident: the run was meant to be undeclared, and used the call for bytes that are read once. All remote
readers chose the same holder, since holders share load by block. The last row leaves out the clients on the three lost workers. A
first try kept them, and was stopped at 70 s without a result.

Twenty seconds is one holder reading the file twice: for its own reader, and for its rack's cache.

## The holders read through it too

`bench/reference` runs a real job, whose workers also write the reference to their disks. On 6 racks of 3, with 10 MiB/s disks, 6 MiB/s
uplinks and 100 MiB, at a load of 130 to 310:

| | Time, of which 2 to 3 s is the job's own | Copies through the holders' disks | Copies into a rack without one |
|---|---|---|---|
| No cache (`ROOST_NO_CACHE=1` at tag `experiment-2` (`814b3ee`)) | 203 s | 4.0, 2.0, 15.0 | 3.0 |
| Holders read their own copy | 33.5 s | 3.0, 2.8, 2.3 | 1.0 |
| **Holders read through the cache** | 26.9 s, 27.9 s | 2.1, 1.3, 2.0 and 2.1, 1.5, 2.5 | 1.0 |

The runs above had left out that write, which is a third pass of a holder's disk. Files of up to 8 MiB are still read from the own copy,
so that a small job waits for no other worker.

## Noticing heat

A reader's worker can't see a crowd: it asks for each chunk once. Only holders can. A report from holders to the metadata service
would come too late for a crowd that starts together. Instead, a worker's first request is one that the holder may refuse, and the
next source on its list is the cache. Failover already existed, so this needed no new path.

Counting by chunk was a wrong guess. Every chunk was served cold twice before it turned hot, so a holder read the file four times,
which is the 43 s. Now one hot chunk heats its extent.

## What a chunk is

Fixed windows of a block would be the obvious key, but frames don't align with them, so a window's edges can't be verified, and it
may hold holes or other files. Keying by the request's range shares nothing between readers whose read-ahead differs. So the reader
sends its extent along, and chunks are counted from that extent's start.

## Memory first

A cache on disk alone is simpler. But each byte read counts against the disk, and in a rack each owner serves the whole file's worth
once, so by arithmetic it would add 10 s or more to the runs above. Readers move nearly in step, so 32 MiB of memory catches them,
and the disk serves latecomers. A chunk that only one reader passed through is never written.

## Across racks

With 20 racks, owners that all asked the holders would make them read the file 18 times. Each chunk goes down a binary tree of
racks instead, ordered by a hash of the chunk, so that no uplink sends over 1.05 times the file (`TopologyTest`, 20 racks of 30;
real runs went to 6 racks of 5). A parent always ranks before its child, so workers with different lists of racks can't wait for
each other in a circle. The tree may pull a chunk into a rack that has no reader, which is why cold reads skip it.

## Racks of 30

On 200 machines, a declared reference of 175 MB entered the 18 racks that lacked it 18.02 times, and added 26 s. The cache was not changed for this. The second copy that the release drew is gone, probably since
[a slow source is no longer taken for a dead one](slow-is-not-dead.md). The disks read 185 GB meanwhile: the benchmark drops new files from the page cache, so tasks read each worker's copy back from its disk.
Three workers shared each machine, and each kept a copy of its own.
