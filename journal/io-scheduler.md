# One I/O scheduler, in shared memory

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

An unthrottled disk has no known speed, so the same rule runs on an assumed 200 MiB/s, and only repair ever waits. A fast SSD
therefore repairs more slowly beside a job than it could. Timing the real accesses would fix that, and was not tried.

## Reboots

The counters hold the monotonic clock, which starts again at a reboot, so an old file could book a disk for weeks. Clearing it at
each start would erase the rack mates' bookings. A start clears it only if its last use lies in the future.
