# One pool for the shuffle's memory

**Built, and taken out again,** since a small buffer made more disk requests with it. The shares of [shuffle-at-homes.md](shuffle-at-homes.md) stand.
The code is in the commit "Lease all of the shuffle's buffers from one pool", and reverting "Take the shuffle's pool out again" brings it back.

## The problem

A review found that the shares of a worker's shuffle memory M were counted in three places, and added up to more than M. These could all be held at once:

| Share | Of M |
|---|---|
| Batches at the source | 0.25 |
| Reducers' merges: the worker's own, other workers', and small jobs' | 0.75 |
| The least for arrivals | 0.09 |
| Long records | 0.25, and 128 MiB at least |
| Segments that late homes share | 0.125 |

That is 1.47 M. Compactions came on top, and so did written arrivals that a reducer still held. The heap's old generation has about 1.25 M.
This is arithmetic: no worker was seen to run out.

## Options

| Option | Verdict |
|---|---|
| Fixed shares that add up to M | Arrivals and merges peak at different times, and each would get half of what it had. A merge's requests go by their product, so they would fall to a quarter. Reasoned, not built |
| One queue, first come first served | A reducer holds its merge for as long as its code likes, so one job could stop every other's maps. Not built |
| Batches may borrow too | A batch stays until other workers' homes have it, so a worker could not get its own memory back. Not built |
| **One pool, with a reserve for each use that must keep going** | Built |

A lease is granted if it fits beside all others and the reserves of higher uses. A use that holds no more than its reserve always gets one more lease.
Nobody waits while holding a lease, and each use's requests go in turn. So no request depends on another use, and none is passed for ever.

The pool can be overdrawn by that one lease for each use, which is how a record of 64 MiB passes through a pool of 1 MiB.
Outside it are up to 4 MiB for each pull and merge, the buffers of writes, and the lists of maps and of kept output, which have bounds of their own.

## What it changes for a job

Batches, segments, runs and a slot's merge have the sizes that they had. These make room:

- Merges for other workers' reducers share 0.1 M, from 0.15. Small jobs' have 0.03 M of their own, from 0.075.
- Blocks beyond 4 MiB come out of a merge's share. Before, they had a second lease, which was held while waiting for the first.
- A shared pass counts, so runs are shorter while one lasts.
- A reducer waits for its lot's last run if holding those arrivals would leave too little for the other slots' merges.

Written arrivals used to count until a lot had no reader at all, which for overlapping reducers is the job's end. That did no harm while merges ignored them.
In one pool it would have throttled the whole reduce, so they now count only until the readers that hold them have ended.

## Measurements

The machine was shared, at a load of 100 to 500 on 32 cores, so the times say little. Every answer was checked, and the nights' digests agree.
`bench/run` had four local workers of 7 slots, with `--disk-mib-s 50 --disk-seek-ms 8 --uplink-mib-s 30 --memory 3g`. The nights shuffle 84 MiB of a cohort of 1 GB, and the sort 234 MiB.

| Seconds, in turns | Buffer | Shares | Pool |
|---|---|---|---|
| First night | 4m | 24.4, 23.5, 26.9 | 25.2, 21.7, 24.0 |
| | 614m, the default | 17.1, 16.5, 21.5 | 16.1, 20.9, 22.5 |
| Later night | 4m | 15.2, 13.0, 17.7 | 14.6, 13.6, 17.7 |
| | 614m | 7.5, 7.8, 11.4 | 6.4, 10.3, 10.2 |
| Sort | 16m | 21.3, 21.7, 22.6 | 24.5, 24.7, 22.6 |
| | 614m | 20.4, 24.3, 21.8 | 25.3, 22.8, 28.3 |
| Sort, both at the same time | 16m | 33.3, 32.2, 33.4, 27.5 | 35.2, 29.6, 36.2, 29.9 |

The nights tie. The sort was slower in eight pairs of ten, also where no lease ever had to wait, and no cause was found.

Disk requests depend less on the load. Two workers of `TestCluster`, with two slots each, shuffled 128 MB to six reducers at a time:

| Buffer | Shares | Pool |
|---|---|---|
| 4 MiB | 4,847, 5,286 | 4,937, 5,021 |
| 16 MiB, six runs | 607 to 653, a mean of 626 | 652 to 714, a mean of 667 |
| 600 MiB | 0 | 0 |

I had guessed that the smaller share for merges beyond a worker's slots would not show. It is the likely cause of those 7%, but it was not tried alone.

## To finish it

1. Give merges their 0.675 M again. Let them borrow the arrivals' reserve while no lot is being pulled, or write a finished job's batches out once its reducers start.
2. Count the requests again, and time the sort on a quiet machine.
3. Run `kill-in-shuffle`, `fill-disk`, `full-uplinks` and `job-too-big`. At a load of 500 the first two missed their limits for progress, though jobs kept ending.

One trap: only batches and passes may have a limit. With the pool's size as the limit of arrivals, a few that are too small for a run keep a larger batch out for ever.
