# The segments on 600 workers

Follows [full-shape.md](full-shape.md) and [segments.md](segments.md).

## The questions

One machine can't answer these. Its 32 cores starve 200 workers, its one disk can't be capped from outside for each of them, and loopback skips TLS.

1. Does a first night stay within 1.3 times one read as the workers grow, with the default buffer and with a small one? The release took 6.2 times on 600, since healthy homes were late. The cause was found only in a model, and it needs the first round of handshakes among 600 workers.
2. What do a later night, a follow-up, a death late in the reduces and the leader's death cost at 30 million files?

## The sums, before borrowing

Each machine has two cores, a disk of 50 MiB/s and 125 operations a second, three workers, and 6.5 GB in 150,000 files. That is 1.3 TB on 200.

| For one machine | Amount | Seconds |
|---|---|---|
| One read | 6.5 GB | 124, so the limit is 161 |
| The maps' cores | 15 core-seconds a GB, and 30 for handshakes among 600 | 65, beside the read |
| The shuffle across racks | 0.5 GB at 10 MiB/s | 48, beside the read |
| Planning, before the first map | 30 million files | 18, as last measured |
| The reduces' cores | 4.2 core-seconds a GB | 14 |

So the expected first night is 165 to 180 s, a miss, unless planning gets quicker. Twelve such machines come first: they show every cost that doesn't grow with the workers, for a twelfth of the price.

## Twelve machines

`534f5ecd`, 36 workers with the default buffer, and 73 GB in 1.8 million files. One run each, all checked. The runners' start-up cache [had never seen a scan](start-up.md#the-cache-that-had-never-seen-a-scan).

| | Seconds | Where they went |
|---|---|---|
| First night, with one read of 116 | 153 | 4 to plan on a cold leader of two cores, 4 for the sample and the table, 120 at the disks' cap, 8 between the last map and busy reducers, and 17 of reduces |
| Later night | 30 | 15 before the last map ended, while the disks still saved the first night's output |
| Nothing new | 26 | 11 before the first reduce |
| 100 mixed phenotypes | 233 | Each worker spent 20 core-seconds on the table and the null fits. The last 25 s used half of the cores |
| A follow-up of 30 kb, alone; 20 at once | 10 to 36; 53 to 91 | Each ran all 900 maps, and sent its table of 38 MB to every worker |

**A sum that I had not done.** These machines have 24 GB free, and three copies of 6.1 GB leave under 6. With less than 4 GiB free, workers evict kept output between jobs, so some follow-ups decoded files again.
The large run therefore has 5.3 GB a machine, and a cap of 42 MiB/s, which keeps one read at two minutes.

## Two hundred machines

`b50b4276`, with [this set-up](earlier-figures.md#the-full-shape) and seed 82.

| In this order | Seconds | Target |
|---|---|---|
| First night, of which planning took 20 | 190, which is 1.57 times one read | 1.3 times: **missed** |
| Later night, with 2% new and 1% withdrawn | 45 | About 17: **missed** |
| The same input again, which runs no map | 27 | |
| 100 mixed phenotypes: 710 million rows | 226 | |
| A follow-up of 30 kb, with ten phenotypes and a new table: ten in a row | 7.5 to 22 | 3: **missed** |
| Twenty at once | 10 to 15 | **Missed** |
| Ten in a row beside the 100 phenotypes | 5 to 75 | **Missed** |

Over 99.99% of the first night's input was read on the task's machine, and no map ran again. The leader used at most 3.6 GB of memory.
Another client called on a timer throughout, and no call failed. These are its p99 and its worst, in seconds, with files of 4 KiB:

| During | `ls` | Read | Close |
|---|---|---|---|
| The load, at 55,000 files a second | 1.9, 2.3 | 1.9, 2.3 | 6.8, 9.1 |
| The first night | 0.26, 1.2 | 0.99, 2.0 | 10, 14 |
| The later night | 0.25, 0.66 | 0.35, 0.56 | 2.8, 3.1 |
| The 100 phenotypes | 0.60, 0.85 | 0.61, 1.1 | 4.2, 6.4 |

The timelines are in `bench/results/mixed-200-machines.jsonl`. **The collapse is gone:** the maps kept every disk at its cap, at a third of its operations. That is with the default buffer.
A machine was lost after the night with a death, and the benchmark waited for it. So the small buffer and the leader's death were not run, and that night's check was never printed.

| Night | Where the time went |
|---|---|
| First, 190 s | 20 to plan on a cold leader, 8 for the sample and the table, 124 of maps, 9 from the last map to the first reduce with cores and disks idle, and 26 of reduces on all cores |
| Later, 45 s | The plan took 0.6. But 29,870 maps ran, 14,900 of them for 2% of new files, and the cores were full until 22 s, 8 s after the last one. That is maps × homes: 18 million ends. The disks were also saving the first night's output |
| Nothing new, 27 s | The first piece ended at 7 s. The disks were at their cap throughout, and read 159 GB where the runs have 78: they were still saving and mirroring |
| 100 phenotypes, 226 s | 12 for the table, 35 for the models, and from 140 s on the cores fell idle while pieces crossed racks. 2,000 partitions give a worker three or four. 38 such pieces failed with `Connection reset`, three workers of a machine at a time |
| The same with a machine's death at 80%, 256 s | Warm runners, but 15,455 maps ran though no file had changed. 213 ran again, and 47 attempts failed |
| A follow-up, 8 to 10 s | Not profiled. 55 MB of table crossed racks, on links of 8.4 MiB/s, and then one slot fits eight models |

- While the 100 phenotypes' output was being purged, `ls` had a median of 315 ms, for 13 otherwise, and the leader used two cores. I suspect the manifests of blocks with many small ranges.
- During the load `ls` had a median of 225 ms, and the apply thread took 11 µs a file where it had taken 8. Rights, quotas, checksums and the feed had all come since.
- Closes took up to 14 s in the first night, and 17 s beside the 100 phenotypes. My guess is that they wait for disks that the kernel is flushing.
- A job that has no maps to run says "Maps to run again for the reducers", which misled me.
- I could not attach a profiler: the nodes had been started in the background, which ignores SIGQUIT. Start them with `env --default-signal=QUIT`.

## Next, largest first

1. A later night's maps: as many as its new bytes need, and one manifest for each source.
2. The first plan, and the 9 s before the first reduce.
3. Partitions in a multiple of the workers, and pieces that leave their home only when that is quicker.
4. Follow-ups: reduce where the table is stored, or send it compressed.

## The second run's questions

All four steps have been [taken](outlines.md) in [part](follow-ups.md), but their gains were seen only on a few workers or in simulation. Each cost grew with the workers, so only 600 can say:

1. Are the first plan, the gap before the reduces, the later night's maps and the reduces' tail still the largest costs?
2. What the first run never reached: does a small buffer still collapse, and what do a death and the leader's death cost, with checked answers?
3. Does the new view of health take full links and cores for failures?

The expected first night is 190 s less 14 for the plan and 5 for the gap, or 1.4 times one read. The set-up is the same, so it needs no rehearsal.

## The second run

The figures are in [earlier-figures.md](earlier-figures.md#the-full-shape), and the timelines in `bench/results/mixed-200-machines-again.jsonl`.

| Night | Where the time went |
|---|---|
| First, 175 s | 6 to plan, 6 for the sample and the table, 127 of maps, 6 before busy reducers, 20 of reduces, and 10 for the last fifty parts |
| Later, 48 s | The 7,152 maps had ended by 12 s, but the reducers were not reading until 20. The last 15 parts took 12 s. So fewer maps gained nothing in all, which I had not expected |
| Nothing new, 28 s | 98% of the parts were done at 18 s. The disks again read 119 GB for runs of 78 |
| 100 phenotypes, 155 s | The tail is gone, and no attempt failed. The first part ended at 36 s |

- **Sound workers were taken for cut off:** two in the first night, and a dozen or more while the night beside the follow-ups fitted its models. With this benchmark's repair delay of 5 s, over 500 repairs began. The first run's logs were not searched for this, so it may be older than the one view of health.
  My guess is `Trial`: it gives an echo about two seconds after a greeting, and a TLS handshake on full cores can take longer. That guess was [mostly wrong](busy-is-not-hung.md).
- Beside a night, the follow-ups that I saw in the list of jobs took 2.4 to 24 s. Their rows were not checked.
- About 2,600 groups moved during the load, to relieve workers. I don't know why.
- **A machine was lost again, and the benchmark waited for it again,** which I should have mended after the first run. So the death, the leader's death and the small buffer are still not run. Run those first, and let `Team` go on without a machine.
- The bystander's small jobs push a night's timeline out of the last 100 within minutes. Save it at once.

Next, largest first: the false verdicts; the last hundredth of the parts, which costs every night 10 s; and the wait after a later night's last map.

## The third run's questions

Both runs ended before their faults. A refill from 599 sources, and a new leader that hears from 600 workers about 30 million files, have no likeness on one machine.

1. What do the leader's death and a worker's death cost at this size, and are the answers right? These steps come first.
2. Does a small buffer still collapse?
3. Are sound workers still taken for cut off?

The set-up is the same. The benchmark now goes on without a machine that vanishes, which I tried with dropped packets in a network namespace.

## The third run

`c4e45eb7`, with seed 84 and `--steps nights,again,leader,late-death,mixed,small-buffer`. The figures are in [docs/performance.md](../docs/performance.md#six-hundred-workers), and the timelines in `bench/results/faults-200-machines.jsonl`.
Every step ran and was right, and the five scans of the second night's input have one digest.

- **One VM was sick.** A loop of 0.6 core-seconds took 5.8 s there, since its tunnels and its host took the rest. Its workers kept reporting. In the later night, all but eight of 5,709 maps had ended by 15 s, and the last at 84 s.
  I infer that those were its maps. Why no backup overtook them is not proven. By reading, `Stragglers` holds an adopting map against the time to read all its input, or waits 90 s, and these were within both. So this run says nothing on whether [evener homes](even-homes.md) helped.
- I destroyed that VM about half a minute into the second first night. With that death and the planned one, the night took 163 s, which is 1.33 times one read and the best so far. Its runners and connections were warm: it used 29,000 core-seconds, and the cold one 48,000.
- **The leader's death** cost 0.5 s of a night with no maps, whose tail may have hidden more. Clients waited up to 5.5 s. It was not tried amid a first night's maps.
- **False verdicts are fewer, but not gone.** No repair began in the first two nights, and the load moved no group. A few workers still counted as cut off for seconds, and 146 maps ran again in the first night.
- **A death at 80%** of the 100 phenotypes: 1,997 of 2,000 parts were done at 150 s, against 155 for a whole clean night. Two more VMs were lost at about that time, and the last parts took until 207 s. One of the bystander's calls failed in that step, and I did not find out which.
- **The small buffer is still slow:** 444 s, or 3.6 times one read, where the release took 6.2. It used twice the cores' time of a cold first night, and 3,715 attempts failed, for reasons that I did not save.
  Rebalancing ran beside it, and one more VM was lost.
