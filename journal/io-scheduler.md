# One I/O scheduler, in shared memory

Disks have since got [a queue of their own](disk-queue.md). What follows on repair still holds for uplinks.

## Problem

Runners read block files themselves, and a rack's workers share one uplink. All must draw on the same budgets, while tests kill
and pause them. Repair must get 10 to 20% of a wanted device and all of an idle one.

A token server would put a call on every read, and stop a rack when its host is paused. A file lock would do the same when its
holder is paused. So a budget is one number, the time at which the device is next free, in a mapped file. An access moves it with
a compare-and-set and sleeps until its own end. A process that dies has wasted its booking and nothing more.

## Repair's share

These were reasoned through; only the last was built.

| Option | Why not |
|---|---|
| Repair queues with the rest, but paces itself | That is a ceiling without a floor. Behind 16 foreground streams, one repair stream gets a 17th |
| Repair goes whenever the device is free | One task that reads and computes in turn would lose half of the disk |
| **While the device is wanted, repair skips the queue, adds its cost to it, and spaces its own turns** | Chosen |

"Wanted" can't mean "used lately", or one small read each second would hold repair to 15% of an idle disk. Each foreground access
extends the demand by four times its own cost, so a trickle leaves repair over 80% (`BudgetTest`).

Measured with real processes on 10 MiB/s disks with 8 ms seeks, on a busy shared machine. A holder of a 100 MiB file was killed
while two readers ran on each other holder, and the new copy's length was sampled every 2 s:

| | Repair's rate |
|---|---|
| While the readers ran | 1.48 MiB/s |
| After they stopped | 10.0 MiB/s |

Repair kept to its share for about 4 s after the readers were killed, because their read-ahead was already booked. Bookings are
not handed back.

## Bursts

Over the first 10 s of a job, repair took up to 47% of a disk. Each stream booked 4 MiB at a time and one unit ahead. I took the unit for the
whole cause and cut it to 0.1 s of the disk's time. Over 8 s of a scan the shares were then still 15 to 26%. The rest came from adding a turn's
cost to the queue when it was booked, seconds before the turn. Now turns are charged as they pass, and the shares were 8 to 17% over 13 s
(real processes, busy machine).

## A device of unknown speed

At first the same rule ran on an assumed 200 MiB/s, and not at all on real uplinks. So it was right only on test disks. These were reasoned
through, and only the last was built:

| Option | Why not |
|---|---|
| Take the speed from the kernel's disk statistics | There are none for an uplink, nor for many file systems |
| Learn the speed from the best rate seen | The page cache makes any disk look fast |
| Time repair's own accesses, and rest in between | Writes take no time until the sync, and a target can't see that its source is busy |
| A fixed part of the jobs' bytes | Exact on a full device, but a light job starves repair |
| **A tenth of the bytes, plus some free time in which repair sees whether it outruns the jobs** | Chosen |

In a model of one device, at 10 to 2,000 MiB/s, the first version gave 10 to 20% (`RepairPaceTest`). On a real link that the kernel capped
at 50 MiB/s (`bench/repair-share`, busy machine, one run each unless said) it did worse:

| Version | Repair's share over the whole sort | In the seconds in which the sort used the link |
|---|---|---|
| Jobs' rate over the last 0.5 s, at least 1 MiB/s for repair, 1 s free | 35.5% | |
| Rate over 3 s, at least 256 KiB/s, 1 s free | 30.2%, and 28.8% with a smaller sort | 21.3% with the smaller sort |
| **The same, 0.7 s free** (three runs, the smaller sort) | 28 to 31% | 12 to 19% |
| Before all this, at `9c4752d` (three runs, alternating with those) | 41 to 42%, ending before the sort did | 29 to 31% |

The model's jobs never pause, and real ones move bytes in bursts, so I let the pace remember them for longer. A trace by second then showed two more
things. The sort left the link idle for up to 8 s, which repair rightly took. And bytes in flight stretch the free second to about 1.5 s, so it
became 0.7 s. A worker sees only its own part of an uplink, so one whose tasks send nothing repairs at full speed beside its rack mates' shuffle.

### Light jobs

The first whole [fault run](fault-runner.md#the-second-check) with that rule failed. Its jobs move about 1.2 MB/s on each disk and 0.4 on each uplink,
which counted as wanting them. Repair of small blocks on a busy host reached 6 to 12 MB/s in its free time, short of twelve times the jobs' rate. So it
ran at 256 KiB/s in between, and two emptied workers took 40 s and later 80 s to refill. After `jump-clocks` the free times of a copy's two ends no longer met, and one
worker was not whole after two minutes. By arithmetic, a real cluster with skewed clocks and one light job would have needed days for a dead worker's share.

A higher fixed floor would take too much of a slow device that is full. So repair may now have what jobs leave of the slowest plausible device, which
needs no clock and is nothing on a full one. One figure of 8 MiB/s was tried first. In the model it gave repair 20.7% of a 10 MiB/s disk, over the
test's bound, and it is too high for one worker's part of an uplink. Disks now count as 7 MiB/s, and uplinks as 3. Jobs that move about that much still hold repair
to a ninth of it, under 1 MiB/s, unless it outruns them in its free time.

It has a price. On the 50 MiB/s link, repair's share in the sort's busy seconds became 19.7, 18.9 and 16.0%, and 32 to 38% over the whole sort. A device
near or below those speeds needs its throttle flag. On VMs with disks of 10 MiB/s and links of 2, repair took far more than its share, and this rule may be part of why.

## Reboots

The counters hold the monotonic clock, which starts again at a reboot, so an old file could book a disk for weeks. Clearing it at
each start would erase the rack mates' bookings. A start clears it only if its last use lies in the future.
