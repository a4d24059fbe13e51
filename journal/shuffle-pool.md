# One pool for the shuffle's memory

Replaces the shares of [shuffle-at-homes.md](shuffle-at-homes.md).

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
| **One pool, with a reserve for each use that must keep going** | Chosen |

A lease is granted if it fits beside all others and the reserves of higher uses. A use that holds no more than its reserve always gets one more lease.
Nobody waits while holding a lease, and each use's requests go in turn. So no request depends on another use, and none is passed for ever.

The pool can be overdrawn by that one lease for each use, which is how a record of 64 MiB passes through a pool of 1 MiB.
Outside it are up to 4 MiB for each pull and merge, the buffers of writes, and the lists of maps and of kept output, which have bounds of their own.

## What changed for a job

Batches, segments, runs and a slot's merge have the sizes that they had. These make room:

- Merges for other workers' reducers share 0.1 M, from 0.15. Small jobs' have 0.03 M of their own, from 0.075.
- Blocks beyond 4 MiB come out of a merge's share. Before, they had a second lease, which was held while waiting for the first.
- A shared pass counts, so runs are shorter while one lasts.
- A reducer waits for its lot's last run if holding those arrivals would leave too little for the other slots' merges.

Written arrivals used to count until a lot had no reader at all, which for overlapping reducers is the job's end. That did no harm while merges ignored them.
In one pool it would have throttled the whole reduce, so they now count only until the readers that hold them have ended.

## Measurements

