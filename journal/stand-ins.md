# Stand-ins: a group is cut into parts only while it lacks copies

## The problem

A group was the unit of repair. It has 83 GB on workers of 2 TB, and 830 GB at 20 TB. So at most 24 workers received a dead one's bytes, each a block at a time whatever its disks.
A worker that came back empty refilled alone, for 2.8 hours by arithmetic. Small probes had shown both: 72 s against 14 s for 72 MiB, and 42 s for one group with one disk or with four.

**The floor** is set by the sources. A dead worker has 24 groups, each with two survivors. If all 48 differ, they send 2 TB in 208 s, and 20 TB on four disks each in 520 s. The repair delay adds 120 s.
No layout beats that without more trios, and more trios make three deaths at once [more dangerous](placement-and-repair.md#how-many-groups).

## The options

| Option | Verdict |
|---|---|
| Close groups at about 10 GB | Not built. It makes 1.3 million groups, so heartbeats, ticks and `fsck` must all go by changes. The planner and kept input need a lasting name for a trio. A block's id names its group and is in every checksum, so stored groups still need a way to be split, and released clients know none. After all that, repair has the same 48 sources, and scattered trios must still be gathered |
| One joiner for each group, on all its disks | Built (`aaffa116`), and still the way for small groups and in format 6. It copies each byte once, but its time and the room that it needs grow with the group, and it does nothing for an emptied worker |
| **Cut a group by block number while it lacks copies** | Chosen. A healthy cluster is exactly as before, so nothing migrates, plans and kept input stay valid, and heartbeats still list 24 groups |

A stand-in is logged, so readers, deletion and later leaders know of it. It reports its part in a message of its own. If it reported as a holder does, any rule that asks "is this copy whole?" might have taken a part for the group.

The emptied worker needed no design of its own: it is the holder that the stand-ins wait for. [Awaited blocks](awaited-blocks.md) didn't either. Their early swap of a joiner is deleted, and with it two costs: it could not be undone, and it read the group three more times. It also [counted no racks](bugs/published-in-one-rack.md).

## In simulation

`bin/simulate repair`, with the real leader and the workers' real plans, one seed each. Disks do 200 MB/s, and links and uplinks 10 Gbit/s. A transfer goes at its slowest device's even share, so times err high. They count from the death, and a dead worker's include the delay of 120 s.

| Seconds to three copies; workers that received | 600 workers of 2 TB | 2,000 of 20 TB, on four disks |
|---|---|---|
| Target | 600 | 1,800 |
| Dead, with one joiner for each group | 964; 24 | Not run |
| Dead, with stand-ins | 444; 328 | 1,571; 872 |
| Emptied, with stand-ins | 403; 307 | 1,665; 865 |
| A finished job's wait for 25 GB on the dead worker, beside a night, in seconds | 13 | 6 |

Those runs had 20 and 64 parts, before the count became a prime. A run at 2,000 with 61 parts was stopped before its end, so that change's gain is not measured.
At 600 workers, the dead one's groups were all gathered after 1,167 s. At 2,000, the longest heartbeat had 8 KB, and the leader's controller was 21% busy. It was over half busy for two seconds, as it chose the stand-ins.

While stand-ins last, the sets of three machines that share data grow by 9% at 600 workers and 8% at 2,000, and afterwards there are as many as before. They end a worse state sooner: 24 groups with two copies are lost to about 14,000 sets of three among 600.

At 600 workers, a first night of 3,876 s without repair took 3,896 s with it, and three copies took 2,333 s. The scheduler gives a busy source's maps to the other holders.

## On real processes

One run each, on four cores of a very busy machine, with throttled disks.

| Probe | Little stored | Thirty times as much |
|---|---|---|
| `commit-waits`: seconds from the last task to the commit, with 8 and 251 MiB on the dead worker | 3.3 | 3.3 |
| `repair-width`: a dead worker of twelve, with 5 and 146 MiB. The pace until `fsck` is healthy, in disks' worth | 3.1 | 3.3 |
| The same for an emptied worker, with 6 and 165 MiB | 2.8 | 2.9 |
| `group-speed`: MiB/s for a group of 12 and 360 MiB, onto four disks of 2 MiB/s, in blocks of 1 MiB | 3.7 | 4.8 |

All eleven other workers copied in each run of `repair-width`. Its disks did 0.25 and 2 MiB/s. In the probe's first form, with 18 workers, an emptied one's 72 MiB took 8 s, against 72 s before.
Mending on each disk gains by itself: `group-speed` in its first form went from 42 s to 36 with one disk, and to 10 with four.

They were run again with [the uplinks' grants](repair-on-full-links.md), on nine workers, two probes at a time on four cores. The pace counts from the first repaired block, which flatters the shortest run.

| | Little stored | Much |
|---|---|---|
| `commit-waits`, with 16 and 264 MiB, in seconds | 3.0 | 4.3 |
| An emptied worker of 4 and 121 MiB, in disks' worth | 1.7 | 2.5 |
| A dead one of 4 and 122 MiB | 4.2 | 2.0 |
| A dead one that is drained, just after the emptied one was covered | 0.3 | 2.2 |

That 0.3 is 130 s, so I take it that some group waited for the repair delay of 120 s, as a drain does while another holder refills. I didn't confirm that.

A cluster of nine workers that `b78623a4` had stored was upgraded node by node beside a client of that release. After `upgrade finish`, a death cut seven of its old groups into parts. None of 81 saves failed, and all 108 files had their bytes.
The script then killed three workers at once, by my mistake. `fsck` rightly missed 41 blocks until they were back.

A second such cluster, with 300 files, was upgraded in the same way. Then the fault runner's workload ran on it, beside the release's client. A worker and the leader died, a second worker came back empty, and then two more died together.
`fsck` was healthy again after 8, 11 and 40 s. The workload's record passed every check, none of 85 saves failed, and all files had their bytes.

The faults `empty-worker`, `maintenance`, `destroy` and `lose-disk` passed in one run on four cores. The first was whole again only after 114 of its 120 s, since repair all but stood still for 30 s while the restarted nodes were cold.
I found no cause but starved cores. Reading for one showed that four refills could hold all of a disk's slots, for two minutes at the real size, while a block lacked a copy. They now only borrow them.

The simulation allowed two more failures once stand-ins covered a dead worker, but never aimed at that, and forbade it for an emptied one. It now wipes both holders whenever a stand-in is the third copy, and the quick set must reach a frame that only a stand-in has. 750 seeds pass.

## What went wrong

- **64 parts.** Blocks go round a worker's disks by number, and a group's parts alternate between its two sources' racks. The busiest disk at 20 TB worked for 1,446 s, against the floor's 520. I infer that sources were read on two disks of four, and made the count a prime. Two groups that cross one uplink would need 1,330 s too, and may be the limit that is left.
- **Whole manifests.** 1,500 stand-ins each got all 3,100 blocks of their group. They now get their own.
- **One order for all targets.** Stand-ins are chosen by reads and writes together, since many are sources too. For joiners that left a worker out in `RepairTest`, so they keep their order.
- **The fault `empty-worker`** first counted on its worker starting within the repair delay. On starved cores it took 22 s, and was replaced as dead. It now restarts in maintenance.
- **Readers' choice.** Rotating all three holders before dropping the dead one sent two reads in three to the same survivor. This was read in the code, and its gain was not measured.

## The cost, and what is left

- A dead worker's large groups are copied twice. The second copy gets 4% of a disk that jobs want. Until it ends, those groups' maps are local on two machines.
- Partners repeat, so the busiest source has about half as much again as the floor. Placement could avoid that: it counts only the partners of the groups that a worker heads.
- Drains and rebalancing still move whole groups, which keep three copies meanwhile.
- [Sharing a group out among joiners](repair-without-room.md) remains, for format 6 and for workers without room for a part. Stand-ins of unequal parts could replace it once format 6 is gone.
- A holder that has lost one disk lists that disk's blocks in its heartbeats until it has them again: about 20,000 at 20 TB, by arithmetic.
- A night's loss at 2,000 workers was not simulated.
