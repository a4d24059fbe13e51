# Outages and maintenance

## The problems

A group has two holders in one rack, so a silent rack leaves half of its groups with one copy. That made them urgent, and urgency overrode the rack's longer delay.
A rack that flapped then counted as unsteady, was emptied, and was filled again by rebalancing. And `can-stop` allowed one machine at a time, which by arithmetic is 50 hours for 600.

Both needed the same thing: a worker that is *excused*. Nobody replaces its copies, and its absence isn't counted towards being unsteady.

## Which silence is an outage

| Option | Verdict |
|---|---|
| No worker of the rack is live, as the longer delay has it | No. Workers fall silent and return a second or two apart, and in that gap their groups are urgent |
| **Nine tenths of the rack stopped reporting within ten seconds. Each is excused until its next report, for 65 s at most** | Chosen |
| A limit on how often a rack is excused | No. A report shows that the disks answer, so the copies are as safe as before |

The excuse counts from a worker's last report, and not from its registration. Otherwise a rack that crashed at each start would be excused for ever.
For that minute some data has one reachable copy. It still has three on disk, unless the rack is really destroyed.

Eighteen workers in six racks, with disks of 4 MiB/s and a repair delay of 60 s. One rack, which holds 144 MiB, is paused. One run each, on real processes:

| After | Repairs begun, before; now | MiB copied, before; now |
|---|---|---|
| One silence of 15 s | 24; 0 | 48; 0 |
| Eight more of 6 s | 72; 0 | 144; 0 |
| 90 quiet seconds | 72, and 72 moves back; 0 | 285; 0 |

## Jobs wait too

A rack takes with it the logs, the runs and the mirrors of its own genotypes. So a later night that gave it up after 3 s decoded the rack's whole share again.
On nine workers, a silence of 8 s made the night read 41 MiB of 400 before, and nothing now. The machine's load differed too much between those runs to compare their times.

The price is that a rack which is really dead holds a job up for a minute. So a job waits no longer than mapping its input again would take.

**Wrong guess:** that a first night would gain as well. With silences of 8 s it ran no map again before either, since returning workers offer what they hold.

## Waves

| Option | Verdict |
|---|---|
| Stop a rack at a time | No. That is two of a group's three copies |
| Copy a wave's data first, so that it survives a death with two | No. It copies all data once for each roll |
| Fixed classes alone | No. Stored groups have none, and repair can't always keep them |
| **Colour the real graph of partners greedily, in the order of 20 classes that placement prefers** | Chosen. Classes bound the number of waves, and only the check decides what is safe |

A machine that dies during a wave does leave some data with one live copy. Those groups are repaired at once, without replacing the worker in maintenance, and the next wave waits.

The check and the reservation are one step under the controller's lock, so two operators can't both be allowed. A block may have been placed just before. So the log refuses to open one on a worker in maintenance, and the command asks again before anything stops.
The simulation asks for random machines amid its faults, and checks after each entry that no group has two holders that were allowed to stop.

The log has a length, and no time of day, so that no clock can end maintenance early. A new leader starts it again, as it does the repair delay.
Format 6 has no such entry, and the upgrade from it is the first use. So the leader then keeps the reservation in memory, and the roll repeats it after a change of leader.

## Measured

The real controller and scheduler, in simulation, with a first night of 2 TB a worker that began 14 minutes earlier. A reboot takes 240 s, and all other workers save a file in each wave. One seed each:

| `bin/simulate` | Waves | The roll, s | Copied | The night, s | Maps run again, of 7,760 |
|---|---|---|---|---|---|
| `calm 4 25` | | | Nothing | 3,692 | 0 |
| `flap 4 25`: ten silences of 55 s | | | Nothing | 3,839 | 16 |
| `roll 4 25` | 19 | 4,680 | Nothing | 6,806 | 5,897 |
| `roll 20 30` | 19 | 4,680 | Nothing during the roll | Not over by then | |

The run on 600 workers took 26 minutes, and was stopped by a mistake in its model: the new groups reported 125 GB each, so rebalancing began after the roll. That is mended, but the run was not repeated.
On 2,000 workers only the plan was made. It has 19 waves, of 162 machines at most. The five metadata nodes add five reboots, so by arithmetic 600 machines take 100 minutes.

**A first night beside a roll takes nearly twice as long,** since each wave takes its finished maps with it.


From release `b78623a4`, `maintain --roll` upgraded five metadata nodes and six workers, each of them down for three repair delays. The old command scanned and saved files throughout.
In two runs, all 79 scans and 108 saves succeeded, and nothing was repaired. In the run that recorded it, the scans' output changed once, from the old version's bytes to the new one's.

On 600 workers, ten silences of 55 s copied nothing and repeated no map. That night had 800 s of input, and took 1,051 s.

**The fault `flap-rack` failed at first.** It ran twice beside `maintenance`, with 14 nodes on four cores of a busy machine. No check of the data failed, nor any during `maintenance` or the later four flaps. Both failures came in the first silence:

| Run | Failure | Cause |
|---|---|---|
| Both | A write stalled for 21 and 31 s, and in the second a read for 29, where 20 are allowed | Not known. Cutting the links took some 10 s under that load, and calls had taken 10 s just before |
| The second | 20 groups were repaired | The fault counted its looks and not its seconds, so it held the rack silent for 24 s, where the excuse was 16. It now goes by the clock |

Its third run, on four cores too, met all its limits: nothing was repaired, and the longest call took 13 s. That run was stopped during a later fault, so its final audit is lacking.

## A later night beside a wave

A wave takes homes and sources together, and a mirror covers only a worker's slices of its own partitions. So filling the wave's partitions elsewhere decoded all of its input again, a twentieth of the cohort, and so did each later wave.

| Option | Verdict |
|---|---|
| Mirror the slices of all homes of one class | No. 5% more disk, and each wave would still rewrite a twentieth of the runs |
| Hold the roll until the night ends | No. Together they take over two hours |
| **Keep the partitions for their homes** | Chosen. The maps adopt from the mirrors, which have every cell's notes, and the other homes reduce meanwhile |

A job with nothing else to do waits as long as that decoding would take, and then does it. One worker alone is not waited for, since its mirror is quicker than a reboot.
A wave of 30 among 600 would have held 1.5 workers together with their mirrors, and each such pair costs a plan of the whole input. The plan of waves now keeps them apart.

Twelve workers with disks of 0.25 MiB/s and a cohort of 200 MiB. Two stop as a night with nothing new begins, and are started again after 15 s. One run each, on four busy cores, and both gave the first night's bytes:

| | Seconds | Maps | MiB decoded again |
|---|---|---|---|
| Before | 150 | 51 | 62 |
| Now | 50 | 0 | 0 |

A whole roll beside a later night was not run. With mirrors kept apart, 600 simulated workers take 18 waves, and 2,000 take 19.

## Left

- A follow-up whose home is in the wave waits for it: both copies of some of its records are off.
- A rack that loses its power is given up by jobs after the minute, though its kept files return with it.
- New blocks still go to a rack that flaps, while it is up.
