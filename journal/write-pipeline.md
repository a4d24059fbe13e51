# The write pipeline: who gets the blame, and who gets the next block

Timings here were taken on a 32-core machine that other builds kept at a load of about 50. They are only indicative.

## Telling a stall from a slow member

A throttled or busy pipeline fills its sockets, and then looks just like one with a paused member. HDFS-9178 is the known
result: the wrong node gets the blame. These options were weighed on paper.

| Option | Why not |
|---|---|
| A timeout on each send | Any value is too short for a 10 MiB/s disk with many writers, or too long for a paused process |
| Timeouts that shrink down the pipeline | Names the right member, but still breaks a slow pipeline |
| **Each member shows life upstream twice a second, and watches only the next member and its own disk** | Chosen |

Silence is counted in the watcher's own ticks, so a process that wakes from a pause blames nobody. A member that has named a
culprit goes on reading until its sender hangs up. Closing first would reset the connection, and the sender, whose write then
fails, would blame the messenger. The tests pause each member behind 32 MiB of unsent data, and hold one to 0.25 MiB/s.
With real processes, a member that was paused in the middle of a `put` was named after 3.5 s, and the file arrived intact.

Signs of life have a price: they can hide a hung disk for ever. The first version watched only writes and syncs. Reading it again
showed that a hung `open`, or a wait for a buffer that hung writes were holding, would show life without end, on reads too. Both
now count as a hang. A test covers the hung `open` of a read; the 20 s limit on writes has none.

## Threads and memory

File operations run on a pool of platform threads. On a virtual thread they would hold one of a worker's two or three carriers,
and a slow disk would silence every connection. This costs two hand-offs for each open, write and sync.

Buffers are borrowed for one step, from one pool for each position in the pipeline. With a single pool, heads on two workers could
hold all buffers while each waits for the other as its rack mate.

Syncs are chained, so that a failed early writeback fails every later ack: Linux reports a lost write once.

| 3,000 sessions of 4 KiB, three worker processes on one disk, second half | p50 | p99 |
|---|---|---|
| Borrow, write, three syncs, ack | 6.8 ms | 19 ms |
| One bare append and sync, in turn with those | 0.84 ms | 5.9 ms |

The goal was 2 to 3 ms. How much of the gap is hand-offs waiting for a core was not measured.

A 100 MiB file on 10 MiB/s disks and uplinks took 11.7 s, client start included. Each hop books its disk and uplink and waits only
for the booking before, so the three disks and both ends of the uplink overlap.

## Filling groups evenly

Tasks are cut by group, so a head that fills one 256 MiB block at a time would put a small cohort into one group. The head takes
turns of 1 MiB among its groups instead. It doesn't know how many it has: it opens blocks until the metadata service, which goes
round them, repeats one.

The plan was to retire any block after 10 idle seconds. By arithmetic, a head on a 10 MiB/s disk that it shares with two other
pipelines needs about that long to go round eight groups with sessions of 4 MiB, and would get a new block for each session. So 10 s applies to
a head without writers, and 60 s to a single block.
