# Power cuts on separate machines

The [first runs on separate machines](separate-machines.md) were made on much earlier code, and could not
tie a cut to a job's commit or to a repair. These runs repeat the check on the finished code and add those cuts. Whoever ran them wrote none of the code.
Each run was made once, and all are listed. None lost or changed anything, so no code changed.

## Set-up

Eight VMs of 2 cores in racks of 3, 3 and 2. Each had a worker, and five a metadata node too. A ninth VM held the clients and their record.
The nodes ran from the archive under their own account, with TLS and full confinement, 8 MiB blocks, 4 slots and a repair delay of 10 s.
The cluster began empty and was kept through all four runs. It went from 18bbafe to 5be6671 by a full stop after the second.

The load was `bin/faults workload`. Beside it lay 32 files of 100 MiB, so that repair had work to do. After each run `status` and `fsck` had to exit 0,
and those files had to read back with their digests.

Partitions and power cuts were imposed from outside the VMs. A cut kills every process without closing its connections, and drops what was not synced.
The machines could only be cut one after another, over about 5 s. So for a cut of all, each first stopped its nodes with `SIGSTOP` at an agreed instant,
and did so within 26 ms of it by its own clock. Twice, one machine picked the wrong instant and stopped 3 or 4 s early.

## The runs

| Run | Commit | Seed | Seconds | Calls checked | Files saved | Reads of bytes | Jobs that succeeded | Checker | Afterwards |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 18bbafe | 7101 | 270 | 38,077 | 3,248 | 8,394 | 126 | Passed | Healthy, digests equal |
| 2 | 18bbafe | 7102 | 340 | 48,953 | 4,184 | 10,715 | 163 | Passed | Healthy, digests equal |
| 3 | 5be6671 | 7103 | 400 | 40,706 | 3,571 | 8,745 | 146 | Passed | Healthy, digests equal |
| 4 | 5be6671 | 7104 | 150 | 24,585 | 2,076 | 5,409 | 78 | Passed | Healthy, digests equal |

No call was refused, failed or left its outcome unknown. The longest file call took 17.6 s, and the longest job 25.7 s. No node exited by itself or logged an error.
The gap below is the longest time in which no client saved a file.

| Run 1: partitions and pauses | Gap |
|---|---|
| The leader's machine parted from the other seven for 20 s. The clients reach both sides | under 2.5 s |
| Both nodes of the leader's machine paused for 20 s | 3.5 s |
| A rack with two followers parted for 20 s | under 2.5 s |
| All that the leader's rack sends to the others is lost, for 18 s | 2.5 s |
| All that the others send to the leader's rack is lost, for 18 s | 2.9 s |
| The leader's rack parted from everyone, the clients too, for 18 s | 3.2 s |
| All three racks parted for 12 s, so that none has a quorum | 15.1 s |
| The leader alone paused for 8 s | 3.4 s |
| All that is sent to the leader's rack is lost, the clients' packets too, for 15 s | 3.2 s |

| Run 2: cuts at a commit | Gap |
|---|---|
| The leader's machine cut for 5 s. Then the next leader's and another metadata machine, for 10 s | under 2.5 s |
| Four cuts of all, each timed to the commits of six jobs | 11.6 to 12.7 s |
| A fifth, which also lost all folders of two machines, each with a metadata node, one the leader's | In the audit |

My timetable slipped, so the fifth came after the clients had stopped, during the final audit. That passed too.

| Run 3: cuts in repair and in a drain | Gap |
|---|---|
| Two machines in two racks cut, and their folders lost, the leader's among them. Links were capped at 200 Mbit/s to make repair last | 2.7 s |
| A cut of all, with 24 groups on the move. The two came back empty | 11.0 s |
| One more machine cut for 2 s, with 290 blocks short of copies and an emptied metadata node still catching up | under 2.5 s |
| A cut of all within 30 s of that repair's end, which lost two other machines' folders, one with a metadata node | 12.6 s |
| A cut of all 5 s into the drain of a worker with 1.2 GiB. The waiting `roost drain` went on by itself, and exited 0 | 14.0 s |
| A cut of all 40 s after that, which lost the folders of the drained machine and two others. Two of the three had a metadata node, one the leader | 13.0 s |
| The drain undone, and two cuts of all during the rebalancing, each timed to six commits | 11.8, 13.2 s |

| Run 4: cuts that no peer notices | Gap |
|---|---|
| The leader's machine parted from everyone for 12 s, and cut meanwhile | 3.8 s |
| The same for two metadata machines, the next leader's among them, for 15 s | 3.4 s |
| All that a follower's rack sends to the other racks is lost, for 14 s | under 2.5 s |

About 6 s of each gap at a cut of all is the time for which the machines were stopped or off.

## Cuts at a commit

The workload's jobs commit when they please, so six more ran before each of these seven cuts. Each is a `roost stream` over 60,000 lines with three reducers.
A reducer copies its input, sleeps until 13 to 716 ms before the agreed instant, and ends its part with the time. Without that stamp, a commit that was lost and then
made again would look like one that had survived. From the cut on, a reader listed each output until it appeared, and compared it with the input.

| The command reported success | Jobs | What the reader saw after the cut |
|---|---|---|
| Before the instant, the nearest by 29 ms | 16 | The whole output at once, every part stamped before the cut |
| Within 85 ms after it, while the nodes were stopped | 9 | The same |
| After the restart, with every part done before the cut | 3 | The same |
| After the restart, with one to three reducers run again | 14 | Nothing, and then the whole output |

No listing showed one or two parts. After the last run, and so after all the lost folders, the 42 outputs were compared again, and were whole.

## Weak spots that they showed

**An emptied metadata node is slow to catch up.** With 45,000 to 57,000 entries in the log, the six such nodes took 8, 22, 27, 29, 35 and, across a second cut, 51 s.
I first took it for a hang. In run 2 the log had arrived after 5 s, so the rest went into applying it, at about 2,000 entries a second. The fastest node's worker was
drained and idle; I took no profile. The log had never been trimmed, so there was no snapshot to send. Service went on meanwhile, with a smaller margin.

**A metadata node that is cut off gives poor advice.** Its line in `status` says that it waits for the others "to start", and suggests `roost meta recover`,
while the same output shows a leader. By the manual that command then changes nothing. I did not try it.

## What they don't show

- Any sync on these disks also saves all creates and renames, and heavy writing saves data early. Either could hide a missing sync. No defect was planted to
  show that these cuts would catch one; [the earlier runs](separate-machines.md#power-cuts-on-one-machine) did that.
- Stopping the nodes first lets a sync that has begun end. Only the cuts of one or two machines struck running processes.
- The workload has no imports here, and no log was trimmed, so no snapshot met a fault.
- The faults were ordered by a timetable that is not in the repository, since it depends on how these VMs are controlled.

## With later nights

The check was repeated on 2c65526, with the pulled shuffle and kept runs, by a model that had written none of the product but a few small fixes.
Six VMs of 2 cores in three racks each had a worker, and five a metadata node. A seventh ran `bin/faults workload --nights`. The nodes ran as root, with TLS, 8 MiB blocks,
3 slots, delays of 10 s, and 1 or 4 MiB for shuffles. One cluster served all three runs, and held 12 files of 100 MiB besides. Every run is listed.

| Seed | Seconds | Calls | Files saved | Jobs that succeeded | Of those, scans of a changing cohort | Longest call | Checker |
|---|---|---|---|---|---|---|---|
| 43001 | 480 | 53,080 | 4,468 | 232 | 36 | 14.2 s | Passed |
| 43002 | 480 | 51,232 | 4,308 | 228 | 30 | 14.8 s | Passed |
| 43003 | 400 | 54,629 | 4,423 | 245 | 36 | 6.2 s | Passed |

No call was refused, failed or left its outcome unknown, and no node logged an error. After each run `status` and `fsck` exited 0, and the large files had their digests.
Of the 22 such scans that the job list still showed after the first two runs, 20 had reused input.

| Seed | Faults | Longest time without a saved file |
|---|---|---|
| 43001 | The leader's machine, and then a rack, parted for 20 s. Two one-way cuts of a rack. A pause of 15 s. A power cut of one machine | Under 2.5 s |
| | All three racks parted for 12 s | 13.5 s |
| | A rack parted, and its power cut meanwhile | 3.2 s |
| | Two power cuts of all | 10.0, 8.2 s |
| 43002 | Five power cuts of all. Two of them lost two machines' folders, and two came within 35 s of the return of emptied machines | 8.0 to 11.2 s |
| | Two machines in two racks cut, back empty after 30 s. A rack parted for 18 s | Under 2.5 s |
| 43003 | Drawn at random: seven partitions, five of them one-way; four machines with 15% loss and 200 ms of delay; three pauses; two power cuts of one machine | 4.2 s |

In the second run every machine lost its folders once. The cuts struck running processes, one machine after another, and were not timed to commits. The scan that each night is compared with
reuses nothing, but it ran under the faults too. There were no imports, clock jumps or full disks.
