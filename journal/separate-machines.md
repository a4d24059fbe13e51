# Separate machines and power cuts

On one machine a dead process resets its connections, the page cache outlives it, and Roost's own throttle knows how fast the disk
is. None of that holds on real machines. These runs looked for what the local tests hide. Speeds are in
`git show 0058348:docs/performance-machines.md`.

## Set-up

Six VMs of 2 cores in three racks, each with a worker and five with a metadata node too, and a client VM. Twelve workers were
planned, but no more machines were to be had. Partitions, pauses, power cuts and caps were imposed from outside the VMs. The load was
`bin/faults workload`: eight file clients and two job clients, with every answer checked. Blocks were 64 MiB, the repair delay 10 s.

## Runs on the VMs

**Run 1** (seed 1, 200 s) passed: 1,704 files saved, 4,468 read, 85 jobs. The gap is the longest time in which no client saved a file.

| Fault | Gap |
|---|---|
| The leader's rack, with two metadata nodes, parted from the other racks for 13 s | 5.5 s |
| All that one rack sends is lost, for 12 s | 6.9 s |
| All that is sent to one rack is lost, for 12 s | 6.3 s |
| A rack paused for 10 s | 10.0 s |
| Three clocks set 2 days ahead and three 3 hours back, and returned after 10 s | under 2 s |
| Both disks of a rack full for 15 s, one with a metadata node. No node exited | under 2 s |
| Four power cuts of all six machines, restarted after 1 s. One also lost a rack's two disks, metadata included | 9.6, 7.6, 9.3 s, and to the end of the run |

The clients saved some ten files a second, so each cut came within a moment of an acknowledged close. The cuts could not be tied to
a job's commit there. The local runs below do that.

**Run 2** (seed 2, 330 s) passed: 6,791 files saved, 17,785 read, 222 jobs, nothing refused. Two machines in two racks were destroyed
at once, each with a metadata node. Every block had three copies again within 17 s. Afterwards one was replaced by an empty machine
at its address. The other's metadata node was moved with `roost meta replace`, as its status line advised. Both caught up.

**Run 3** (seed 3, 125 s, the five remaining machines, with the first fix below) passed: eight power cuts of all machines, 7 to 19 s
apart. 791 files saved, 1,766 read, 50 jobs. Nothing was refused, and the longest file call took 8.1 s.

Each was run once. None had the later reuse of decoded input.

## What they found

No run lost or changed anything.

**Writers hung for 40 s after a power cut, and were then refused.** Six of run 1's seven refusals were this, and by the last cut nearly
all file clients were stuck. A writer that has asked for a block only listens. If the head loses power, nothing closes the connection;
and if it is back within seconds, no leader ever calls it silent, which was the writer's only other way out. Killed processes reset their
connections, so no local test had met this.

| Option | Verdict |
|---|---|
| Send empty steps before the grant | A head that refuses would close with unread bytes, and the reset could swallow its reason |
| A shorter wait for the grant | A head rightly waits for an election |
| TCP keep-alive on the caller's side | Chosen. It covers every call that waits. It costs a packet each way every 2 s for each quiet connection |

`RpcTest` asks the kernel whether the timer is set. A writer that is cut off from a head which the leader still hears waits its 40 s
as before.

**The scrubber competed with jobs on a slow disk.** Without `--disk-mib-s` the throttle assumes 200 MiB/s, so a disk saturated at
10 MiB/s looked idle. The scrubber's rest, four times its work, didn't hold it to a fifth either: it read 5 to 6 MiB/s between jobs,
probably because the kernel's read-ahead works while it rests. It now also yields if foreground work has moved 1 MiB since it last looked
(`DiskDemandTest`). Repair has the same blind spot, and still does. The cure is to measure the disk; until then, set `--disk-mib-s`.

It also spoiled a comparison. Roost's idle workers scrubbed the same disks while Spark ran: Spark took 98 and 81 s, and 59 s once the
pass had ended. I noticed only because the disks were busy between runs.

**Nothing showed the state of a cluster that wasn't local.** The manual said to wait until a metadata node has caught up before
restarting the next, but `cluster status` needs a local cluster's folder. Hence `roost status`.

**There was no way to install.** The launcher wanted Maven and the sources on every machine, and the start-up caches couldn't be made
again at another path.

**Not fixed: repair can starve a live worker's session.** In the timed scan with a death, a second, healthy worker was given up as
silent 20 s after repair began. It attached again within 2 s and lost the scheduler once more, and 32 maps ran again where the dead
worker had done about 14. Repair is not paced on an uplink without `--uplink-mib-s`, and those links carried 2 MiB/s, so I suspect
queueing there. I did not confirm it. The answer was right.

**Not fixed:** with the first metadata address silent, every new command first waits 3 s for it. `fsck` took over 5 s throughout run 2.

## Beside Spark, the first time

Five workers of 2 cores, each with a metadata node; 2.4 GB in 15,000 files; disks of 10 MiB/s, and 17 Mbit/s between each pair of racks.
The floor was 46.0 s. Roost was 4cb4b5e with the scrubber of 85ed983, and reused nothing.

| Night | Roost | Spark |
|---|---|---|
| Clean, with an earlier build (a53ae36) whose scrubber competed with both | 59.4, 57.4 s | 97.9, 81.4 s |
| Clean, that build, with the scrubber resting | 53.7 s | 58.7 s |
| Clean | 54.2, 53.6 s: 1.18× the floor, of which 5 s was the reduce phase | |
| 125 operations a second, a silent death at 35 s, and both repairing after 15 s | 102.7 s, with 32 of 96 maps run again | 182.9 s |

## Beside Spark, the second time

Six workers of 4 cores, driven by `bench/capped`. The recorded series is in that page. These are
the runs before it and beside it, one each.

### The kernel read 1.4 times the input

The first clean run, at 93865ee, had not finished when its 70 s were up. Every disk had run at its cap throughout, and together they had
read 4,004 MiB for an input of 2,857. These VMs' read-ahead is 8 MiB. A map is a range of about 30 MiB in the middle of a block, and
Linux read on past its end, into a range that another holder was given. No local benchmark could show it, since the throttle charges
for what Roost asks for.

| Option | Verdict |
|---|---|
| Tell operators to lower the read-ahead | The default would stay wrong, and fast disks want it large |
| `O_DIRECT` | Gives up the page cache, which later scans and small jobs live on |
| `FADV_RANDOM` | It belongs to a descriptor, which Java doesn't give out, so the reads too would have to be native |
| `FADV_WILLNEED` on a second descriptor, only once the disk has proved slow | The first sweeps would already have started a read-ahead, which then feeds itself |
| `FADV_WILLNEED` before every sweep, and each of the scrubber's strides | Chosen, and the only one built (`Prefetch`, ec867c0). It is only advice, so it can't change an answer |

The same scan then took 51.1 s, and Spark 58.8 s. On cached data the advice costs about 30 µs a MiB. Linking the first native call took
0.2 s in a JVM without a start-up cache, so a runner does that in the background as it starts. Both figures are from a busy machine.
No test guards the gain, since it shows only on a real device: `bench/capped` prints what each disk read.

The reduce phase, which had been 5 s, was now 1 s.

### Repair takes far more than a tenth of a real disk

I meant to record the hard night with both systems repairing after 15 s, as before. Both suffered, so the series uses each one's own
default, by which repair comes after the scan. I chose that after seeing these runs.

| Repair after 15 s | Result |
|---|---|
| Roost, an earlier build, 1.6 GB | 37.3 s. It ended before repair began, so I made the cohort larger |
| Spark | Not done after 220 s. For the last 100 s its disks were under their cap, so I suspect that repair had filled the links |
| Roost, 18bbafe | Not done after 85 s |
| Roost, 18bbafe, again | 70.8 s |

The 85 s looked like a hang in the reduce phase, because 6 of 12 reducers were done. The timeline, read out of the Raft log, showed
otherwise: the last map had ended at 83.5 s. Maps take about 10 s there. On two workers that repair read from, they took 21 to 35 s, with the
disks at their cap. No healthy worker was given up, as one had been the first time.

**Not fixed**, and the cause is not confirmed. There are two suspects. Reads for repair still go through the kernel's read-ahead, so
each MiB that `RepairPace` grants can put 8 MiB in the disk's queue. And repair may have what jobs leave of 7 MiB/s, so the more it
slows a job, the more it gets.

### The reference idles the whole cluster

No map starts until the sample is in, and sample tasks wait on workers that don't have the table yet. So on the hard night one rack had
the table after 2.5 s, and all six disks stood idle until the last had it, at 9 s. Sampling only on workers that have their references
would let the others start. Not built.

### What I got wrong in the set-up

- These VMs drop idle pages from their cache. Spark's first start read its jars through the capped disk, and took over 80 s. Both
  systems' programs now lie in memory.
- Restoring HDFS's folders between runs took nearly a minute at 125 operations a second. The copies are now made before the caps.
- The script called the first recorded clean run late by 1.3 s, since its warm-up ended after the links were capped. It had ended before
  the cache was dropped, and the disks read the whole input, so I kept the run and made that the test.
- The peers' scan read its table in the driver and then broadcast it, so a large one would have crossed the slow links twice. I added
  `--table hdfs` before timing it, and never timed the broadcast of a large table.

## Power cuts on one machine

Each node had its own ext4 image, and a cut shut them all down without a flush.

| Tool | Cuts | Result |
|---|---|---|
| A script of `roost put` and `stream` commands, since replaced | 26, in 20 rounds | 129 files and 46 outputs right |
| `bin/faults run --seed 1 --rounds 3`, the five `power-cut` faults | 15 | Passed: 671 files, 28 jobs |

Both cut just after a close, just after a job's commit, with two workers' and two metadata nodes' disks lost as well, during repair, and
just after repair. Losing two disks matters: otherwise repair hides a third copy that was never synced.

The checks can fail:

| Skipped | On one machine | On the VMs, after three `put`s and a cut |
|---|---|---|
| The sync of block files | The script, twice: no good copy of an acknowledged file or output. The runner: `RECOVERY`, 13 reads failed | All three files had no good copy |
| The sync of the Raft log | The script, twice: the cluster forgot its own id, and workers refused it | All three names were gone |
| The sync of repaired copies | The runner: 5 blocks were missing after `power-cut-after-repair`. Read from its record; the run was stopped early | Not run |

The script's and the VMs' runs dropped the calls with a preloaded library. All three are now patches in `faults/defects`, but
The patterns of the first and third were corrected from those runs. `faults/plant` then caught all three at 30fbe20.
It caught `no-log-sync` by `ONE_ORDER`. Each takes about ten minutes, since the runner waits out its limits.

My first patch for the log dropped every `fdatasync` of a metadata node. RocksDB then couldn't open at all, which proved nothing about
the log, and the audit spent 30 s on each read of a dead service. It now gives up at once.
