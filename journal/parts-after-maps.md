# Parts that are cut after the maps, and a cheaper way from runs to reducers

Builds on kept-runs.md and weighted-sample.md.

## The problem

The timelines of twelve capped machines ([real-machines.md](real-machines.md)) show where a later night goes, beside each step's floor:

| Step | `night`, of 25 s | `regions`, of 41 s | Floor |
|---|---|---|---|
| The sample | 3 s, at the disks' cap of operations | 16 s, since a window costs a header and two lines of megabytes | None: the partitions are there already |
| Maps of the new files | 3.5 s | 6 s | 1.8 s of reading |
| Gatherer, matching and the study | 2.5 s | 3 s | About 1 s: one frame of each header, and one file |
| Reduces with all cores busy | 11 s | 10 s | 7.3 and 3.6 s to read the runs |
| Their tail | 4 s | 6 s | None |

The first and last rows have one cause. Parts came from the sample, so each night had to repeat it, and its 30 windows for each reduce are worth about five.

## Where parts come from

| Option | Verdict |
|---|---|
| Keep each window's keys | Windows are drawn by place in the whole input, so any new file moves them all |
| Sample beside a later night's maps | The same seeks, and the same uneven parts |
| The homes' indexes | They depend on what is kept, and parts may not |
| **Each cell keeps a few keys, and parts are cut after the maps** | Chosen. A cell gives the same keys whether it is mapped or adopted. It costs one more entry in the log, beside the gatherer |

A cell keeps up to 32 keys, by the root of its output: about 90 bytes, or 15 MB on a real worker. They start at a random phase, or batches with the same sites would all keep the same ones.
With 1,000 keys for each reduce, parts should differ by 4%. At 2,000 reduces the leader's limit of 400,000 keys makes that 9%, by arithmetic.

The sample now decides only the partitions, so it need not be complete, or the same twice. A later night still glances at an eighth of it: bytes by group can't tell a cohort
from another of the same size, whose keys might all fall into one partition. Maps still wait for the check, since table errors must come before any map.

**What failed.**
- Each map first drew a fixed number of keys at even steps of its weight. Equal cells then gave the same few keys, and parts were 50% off in a test. With jitter that passed, but the parts depended on `--maps`, which a system test
  caught. Now a key's chance comes from the input's size alone.
- Now every reduce may read from two homes. The scheduler's random-fault test found one whose homes were cut off from each other, failing for ever. On a real cluster the leader's list of cuts should end that, but the job
  no longer depends on it: a worker reports a home that gave it nothing.
- I expected the maps to start without the check, and built that before I saw the promise.

**The price.** On a first night the parts no longer are the partitions, so up to a quarter of a home's bytes go to a neighbour, nearly always in its rack. Homes are as uneven as the sample, as before.

## From runs to reducers

| Change | Why |
|---|---|
| The tree of losers holds each record's prefix and tie-break, and swaps by a mask | A scan's key has hundreds of values, whose order among the runs no branch can predict |
| A value's shared start is put back in place, and the stream to the reducer shares nothing | It copied each value twice more. A reducer that edited a value in place also changed the next |
| Numbers of one or two bytes take no branch | |
| A run is read ahead once a quarter of its buffer is left, and runs start staggered | The merge waited for each request, and all its runs ran dry together. Two halves would cost half as many seeks again |
| A home's last run is written while the gatherer runs | The first reducers waited for it |
| Half as many merges again as slots | A home served only its own slots. So a reduce that had moved away from a slow home, or that overlapped a neighbour's partition, waited for one of those to end |

## What they gained

These are from one busy machine, with builds from before and after `54c91324` in turn, three runs each, so they only guide. The cluster had four workers of 8 slots, throttled to 40 MiB/s and 8 ms a seek,
with a buffer of 24 MiB. The cohorts were 1.3 GB of `night` and 0.66 GB of `regions`. [docs/performance.md](../docs/performance.md) has the nights on separate machines.

| Change | Measure | Before | After |
|---|---|---|---|
| Parts after the maps | Smallest and largest of 12 parts, `night` | 12.5 and 91.6 KB | 34.0 and 38.7 KB |
| | The same, `regions` | Empty, and 23.1 KB | 13.8 and 16.9 KB |
| A glance at the sample | Sample tasks that a later night finishes | 18 of 18 | 12 of 18, which is the least. It would be 22 of 181 on twelve machines |
| One costly window for a file | The sample of `regions` | 9.5 to 9.7 s | 8.2 to 8.8 s |
| The first three changes to the merge, together | A scan's record at the home, by `MergeBench` | 85 to 96 ns | 56 to 71 ns |
| | A sort's | 98 to 116 ns | 61 to 68 ns |
| | Either at the reducer | 32 to 44 ns | 26 to 38 ns |
| All of it | Reduces of a later night whose parts are not the partitions | 3.7 to 4.5 s | 3.0 to 4.5 s |
| | The same with the first night's very input, where parts used to be the partitions | 2.3 to 2.8 s | 3.9 to 5.3 s |
| | Reduces of a first night, just after a restart | 5.6 to 8.9 s | 5.4 to 11.5 s |

So this cluster shows **no gain in whole nights, and a loss where parts used to be the partitions**. I had expected even parts to shorten the tail. But here all twelve reduces run at once, and the sample gave one home half of the
bytes, so its disk decides. Reading that in six ranges, with requests a quarter shorter, costs more seeks. Even parts can help only where cores or slots are short, as on the twelve machines. Reading ahead, the early last run
and the further merges were not measured by themselves.

Those runs also showed up to five backups of twelve reduces, which read from the very disks that were behind. A reduce may now be as much slower as its home has more to read than those of the finished ones. Some backups
remained, and the times did not show a gain. Parts that straddle two racks now start first, which is reasoned and not measured.

**What is left** is the homes' balance. A first night could afford several times the windows at the real size, now that later nights don't pay for them.

## Files that hold all samples

Their shuffle could stay on one machine if a partition's home held its blocks and ran its maps. I did not build that, for three reasons, all from arithmetic.

- There is no such worker. A real partition is 200 GB of input, and a file stays in one group for 2 GB at most. Those 100 groups lie on up to 300 workers, of which the best has a few percent.
  On twelve machines it would have about half. To do better, `put` would have to know the keys.
- It would save no disk time. Slices whose source is their home are mirrored, so they would be written three times and not twice.
- It would save no time on links. The measured shuffle of `regions` is 3.9% of the input, beside uplinks that carry 20% in the same time.

What made `regions` slow was the sample: 4.3 GB of 57, and 21 s. A later night now drops most of it. On a first night, one costly window stands for its task's others in that file. A window at the file's
start would be cheaper still, but its header would count as input that gave no output, and the engine can't tell where a header ends.

## Thirty nights

Four workers on one busy machine ran 30 nights in a row, and every answer was right. The input grew from 514 to 750 MiB, and each night decoded only its 10 new ones. What the workers kept stayed at 17% of the input, in about 130 files each.
The median night took 2.6, 2.6 and 2.5 s in the three tens, with single ones from 1.6 to 5.6.

Each of those nights withdrew files, and a small shuffle is swept within a minute, which leaves one run. Without that, runs would have grown by one a night: they counted as small only while their sum was below the largest, and at the real size
three nights pass that, while it takes four to be merged. Now any run under half the largest is small, and homes look after each job.

## Damaged kept output

A map whose kept source failed used to run again without that source, and adopt from the others. With every worker's files damaged it met the next damage, and ran a third time. A rerun now adopts nothing.
That decodes up to one map's input more than was lost. After two deaths only mirrors fall short, so while a worker is down a rerun for a mirror still gives up only those.
