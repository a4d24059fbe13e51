# Repair on full links

## The problem

On twelve machines with 36 workers and links of 8.4 MiB/s, a first night of 42 s took 76 s when a machine died. A few reduces of 7 MB each took 31 s, while the links were 96% full, mostly with repair.

`RepairPace` gives repair a tenth of what its own worker's jobs move. Reading it showed three faults. The jobs on an uplink may be a rack mate's. Each worker has a floor of 3 MiB/s, which three of them make more than that link.
And a job that gets 230 KB/s looks like one that wants no more, so repair runs free.

## Options

| Option | Verdict |
|---|---|
| The same pace, on the whole rack's figures | No. The starved job still looks content |
| Back off when round trips grow | Not built. A switch with short queues shows no delay, and a busy core shows one that isn't the link's |
| Repair only 15% of the time while any job runs | No. With a follow-up each second, that is always |
| **Keep the link from filling** | Chosen |

Workers report their bytes across racks. The leader takes the most that a rack has carried for three seconds as its speed. While jobs move anything there, repair may have 80% of that, less the jobs' bytes, and 15% at least.
With a fifth of the link free nothing queues, so a job takes what it wants, and repair's grant shrinks each second. Repair runs free for the first 5 s of each minute, or a link that was never full would hold it back for ever.
Last copies are exempt, and the older pace still applies.

## Measured

Two racks of four workers in network namespaces, with the way into one capped at 8 MB/s by `tc`, behind a queue of 1 MB. A worker of that rack dies, and files of 24 MiB are put across the link, one after another. One run each:

| Seconds for a put | Alone | From the start of the repair |
|---|---|---|
| Before | 4.4, 4.5 | 17.2, 4.4, 4.4, 4.4 |
| Now | 4.8, 4.8 | 12.6, 6.5, 5.7, 4.9 |

That repair is short, and the first put meets its free seconds. In `RackLinkTest`'s model of a long one, the job has over 80% of the link after ten seconds. The twelve machines were not run again.

**The first version starved repair,** and the fault `empty-worker` failed on it: three emptied workers had not caught up after 120 s. Its links had never carried more than a few MB/s, and a worker that began to repair got a few percent of that.
No link now counts as slower than 8 MiB/s, and any worker may take what the others leave.

**Wrong guess:** that a fifth of the grant could be shared evenly. Workers without repairs left theirs unused, and the model's repair got 77% of an idle link.

## The cost

Beside a mere trickle of jobs, repair across racks is a fifth slower. A new leader learns the speeds again.
