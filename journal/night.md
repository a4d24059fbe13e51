# Closing in on the disks' floor

Unless it says otherwise, a figure here is one run of `bench/night` on a 32-core machine that other work kept at a **load of 100 to
450**. Bytes, seeks and the devices' busy time are exact there. Wall times are only indicative. The cohort was `night`, seed 1: 5.19 GB
on 4 racks of 3, with a floor of 41.6 s.

## Where the time went

Guessing from wall times was hopeless at that load, so each throttle now keeps running totals. The first run took 54.9 s:

| | Seconds |
|---|---|
| The input once, and three copies of the output | 41.6 |
| 128 MB read twice, and the table's copy on each worker | 1.5 |
| 2,150 seeks, where sweeps of 8 MiB need 620 | 1.4 |
| Before the disks were busy, and after the first went idle | about 3 |
| The last maps' shuffle, and the reduces, short of cores | about 7 |

Of the bytes read twice, the sample is the larger part. On two batches scanned with one reduce and with 22, a window cost 300 KB of
a mostly plain batch and 600 KB of a mostly bgzip one, and 4 to 5 seeks. The rest is the header and tail of each split in mid-file. Both
grow with tasks and not with bytes: they are 2.5% of tasks of 20 MB, and would be nothing in tasks of 27 GB.

Keeping a file's first frame took the sample from 927 to 447 seeks on one batch, and from 1,072 to 802 on the other. I expected it to
show in the whole night, and it hardly did: 2,154 seeks became 2,096, in a run that also had the change below.

I expected compression to unbalance the tasks. It can't here: the cores' floor is 0.7 s where the disks' is 30 s. Cost stays bytes.

## One sweep at a time

Every disk had 1.5 to 2.3 s of reads queued, as each of three tasks had asked for 8 MiB at once. The big job didn't mind. But a small
job needs the disks several times in turn, and waited that long each time: three rounds of 19 one-file scans did not fit into the
job's 52 s.

Now a runner's long sweeps take turns, and ask for their pages one ahead. The queue is 0.2 s, and a round took about 7 s beside the
scan and 4 s alone, with 19 client JVMs starting on a busy machine. On a real disk, turns should also keep three
tasks' 1 MiB reads from interleaving, which the throttle had never charged for. That was not measured.

Serving the oldest task first would make a worker's tasks end one by one, and leave less shuffle for the end. It was not built: the
younger tasks would stand still for minutes, and both the task timeout and the backups would take that for a fault.

## Tapered tasks

Equal tasks end in waves, and the last wave's output crosses the uplinks after the disks have stopped. Tag `experiment-3` (`32adda1`) cuts each
group's tasks from 1.5 down to 0.5 times the mean, with `ROOST_TAPER=1`.

One run took 51.3 s at a load of 321, against 50.9 and 54.6 s without. At 44.8 s, 273 MB had crossed racks, against 243 MB. So it does
what was meant, but any gain is within the noise, and it would slow a job whose maps all start at once by up to a half. It is not in the product.

## Two deaths

Two workers that went silent at 90% of the maps made the night 138 s. Push did not help: a slice from one to a partition on the other
lies on just those two, so all 38 of their maps ran again. One surviving disk then had 36 s of reruns, at half speed, since last copies get the
other half. The likely cause is a group that holds most of a worker's share. `put` cuts a file only where it would lift a worker above its
share, and here a share is 430 MB and the largest file 689 MB.

The scheduler made it worse by sending 3.5% of the input across racks, to idle workers, from that same disk. Lost maps now stay in
their holders' racks: 111 s, with nothing read across racks.

Cutting files at an eighth of a share would spread such reruns. But it would also cut every file of a tree with one file for each
worker, which costs plain gzip and whole-file tools their locality. With files of up to 2 GB and shares of 667 GB neither case arises, so
it stayed as it is.

## The sample and the tail, again

These are single runs on a host at a load of 11 to 42: 1.86 GB of `night` on disks of 5 MiB/s, with a floor of about 30 s.

**The sample** took from 0.4 to 4.5 s, in which no map can start. A window of 64 KiB cost 600 KB: the BGZF search reads on, the reader
doubles its read-ahead, the format steps back and loads the same frames again, and then it looks for the window's end. Now a window
loads each frame once, shares the file's top with the next window, and stops at its end if it has a key. The job read 67 MB less, and the
sample ends at 2.9 s, or at 1.8 s when the table is already on the workers. Sampling from the kept form would make it free on later nights.
But the keys must be the same without it, and a cell is checked whole, at seven times a window's size.

**Short last tasks**, once more: each group's last task at 0.3 of the others. It was worse: 37.4 and 36.1 s against 36.5 and 35.1, and
workers ended up to 4 s apart. The attempts' log showed why. One large file made a group of some twenty tasks, a little shorter than most, so
"longest first" left them to the end, when only three workers could take them. That happens without tapering too.

Always taking from the group with the most work left cured it, but lost the short tasks at the end: the simulated night with six slow
workers went from 109.0 to 113.5 s, and failed its test. So a task ranks by its length or by a quarter of its group's backlog, whichever is
more. That night is at 109.0 s again, and the one with a death among 12 went from 107.9 to 105.0.

With that in place, short last tasks gave 37.5, 35.5 and 35.6 s against 37.0, 36.9 and 35.4. Holders that relieve each other take the
short tasks early, so long ones still end the phase. It is not in the product.

Of a night of 36.3 s, what lay beyond the floor was 1.4 s of idle disks at the start, 1.5 s for the sample, the table and split ends,
0.9 s of seeks, 1.1 s between the mean worker's end and the last one's, and 1.3 s for the reduces.

### A third copy

Rerunning less is no way out: each of those maps has lost a slice, and only the whole map makes it again. So the slices need a third copy. Having each home
pass on what it receives would need a record of who sent what, and readers that know where to look. Having the sender give its mate the whole output needs
neither, since the scheduler already names the mate as a dead worker's source. What only the two of them hold goes to the mate's mate as well.

A large shuffle would pay a pass over the disk for it every night, to save some reruns on a rare one. So it is done only while three copies fit in memory,
and only after 10 s, which spares short jobs.

| Two deaths, on a shared machine at a load of 36 to 110 | Seconds | Maps rerun |
|---|---|---|
| 5.19 GB, `1d8ab1d` with third copies switched off | 125.0 | 41 |
| 5.19 GB, `1d8ab1d`, three other pairs | 60.9, 58.8, 61.2 | 1, 0, 1 |
| 1.8 GB on disks of 4 MiB/s, `8e5463b` | 67.8, 71.4, 69.6 | 1, 2, 2 |
| The same, `1d8ab1d` | 49.5, 47.4, 48.6 | 1, 0, 0 |

At `8e5463b` the reruns were gone and the time was not: repair took 50 to 100% of most disks in bursts. Its pacing changed between the two commits, as did much else.

## The final series

At `18bbafe`, each cluster had an 8-core VM to itself. The figures (`git show 0058348:docs/performance-night.md`) replaced those of the busy machine, and three verdicts changed.

| | Earlier, on 32 cores | On 8 cores |
|---|---|---|
| `night`, times the floor | 1.17 to 1.20 in three runs at `228bb39` | 1.20 to 1.29 in 21 |
| Small jobs' p95, later by | 2.8 and 2.9 s, at a load of 104 and 237 | 2.1 to 4.7 s in nine |
| A declared reference on 3 × 30 | 20.2 s and 1.00 copies into the rack, in one run at a load of 168 | 29 to 45 s and 1.7 to 2.0 copies, in six |

Both the code and the cores differ between the columns. Four cores made `night` worse again, at 1.35 or more, so cores do count, though the floor gives
them 3 s of 31. For the reference, a cluster's third delivery took 21 s, so I suspect cold, starved workers that set off the readers' hedge of 1.5 s. I did not rerun the
old commit on 8 cores, so a regression is not ruled out. The first three runs of small jobs all passed, one by 0.04 s; only repeating them showed the miss.

Two older figures left the manual. Without the rack cache, the reference added 200 s on 6 × 3 and entered a rack three times, at a load of 311; that is why there is a cache.
And a short idle repair of 318 MB took 14.4 s against the busiest disk's 8.9, at `11bdd0f`, since the delay and `fsck` add 4 s to any repair.
