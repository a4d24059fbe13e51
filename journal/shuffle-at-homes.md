# The shuffle: homes pull, sort once and merge once

Replaces the designs in shuffle.md and task-sort.md. kept-runs.md builds on it.

## The problem

A real worker shuffles 34 GB. In release `0058348` a byte was sorted and spilled in the map's runner, merged there, spilled again by the worker,
pushed, spilled at the home, and sorted, spilled and merged in the reducer's runner: 8.7 crossings of the disk, or 34 minutes on a 56-minute read.
On twelve machines with capped links the same code ran 494 maps again, of 279, with nothing dead, because a fetch that stalled for 3 s condemned its source.

## The roofline

Three crossings: a write at the home, a second write elsewhere so that a death doesn't rerun every map, and one read. For 34 GB at 200 MB/s that
is 8.5 minutes. With memory M and n merges at once, runs of M/2 give 2S/M runs, and half of M shared among them gives requests of M²/(4nS). The usual
square root, 0.5 GB, is for n = 1 and no double buffering; 8 slots need 3 GB for 8 MiB requests, and get 1 MiB from 1 GB.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Where to sort | In the map, then merge slices at the home, then merge runs; or only at the home | Only at the home. With 2,000 partitions a 32 MiB batch has slices of 16 KiB, so the home's "merge" would be 8,000-way: a second sort. The map now only appends. Reasoned, not measured |
| Who merges | The reducer's runner, from the home's files; or the home, as a stream | The home. All shuffle memory is then in one process under one budget, and a reduce can run anywhere, which shares out the tail with no fetch logic. The cost: the worker's JVM needs the optimising compiler |
| Push or pull | Sender pushes with credits and an offer of what it has; or the home pulls | Pull. The home knows what it lacks, so one mechanism serves first delivery, a moved partition, a damaged run and a kept output. Asking only when there is room is the credit. The cost is polls that find nothing: at most 125 a second for a lot |
| The second copy | A log at the source; or a copy at a mate of the home | The log. [Both were built and timed](second-copy.md): they tie on a clean night, and the mate is a tenth quicker after a death among eight workers. But with the log any deaths rerun only those workers' own maps, while the loss of a pair, or of a rack, reruns every map |
| When a reduce starts | At once, waiting in its slot; or when its home says ready | When ready. Waiting reducers held slots from other jobs |
| What a damaged run costs | That run's slices; or the whole lot | The lot. A receipt is then one number for each output, the next batch, and runs stay in order of arrival, so no record carries a batch number |

## Keeping to three crossings

A source that wrote batches out as they came and let homes read the log would make a fourth, seeking, crossing whenever links are the limit. So
a batch stays in memory until every home that keeps up has it, and maps wait. The first rule for "keeps up" was a fixed 5 s. On paper that fails
exactly when it matters: with full links a home's round of twelve sources takes 10 s, everyone counts as behind, and stays so. The patience now
grows with the home's own gap between pulls.

## Thresholds

| | |
|---|---|
| Runs at 72% of the homes' memory | Classic double buffering gives runs of half that. The remaining 28% takes what arrives while one is written |
| Six pulls at once, [now twelve](sort-on-full-links.md) | 180 streams on an uplink in a rack of 30. With 4 MiB each, enough to fill a link with a round trip of 300 ms |
| Requests of 8 MiB at most | 83% of a 200 MB/s disk with 8 ms seeks |
| Merge ahead below 128 KiB a run | At that size a seek takes twelve times as long as the transfer, and two more sequential crossings are cheaper |

## What was deleted

Relays, third copies, wide mode, the push pause, mates and heirs, the runner's external sort, and the worker's spill format.
Records in runs lost the release's prefix elision, which saved about 6 of 40 bytes on the scan; equal keys are still written once.

## What real machines showed

Twelve machines of 2 cores, disks capped at 50 MiB/s, a `night` cohort of 57 GB whose one read is 90 s. [real-machines.md](real-machines.md) has every run.

| Step | First night | What it showed |
|---|---|---|
| First build, 16 MiB of shuffle memory | 214 s | Nothing was full. A home merged its runs ahead on the thread that writes them, for 15 to 22 s, and since sources wait for every home that keeps up, one home stopped them all. I had guessed that small writes were queueing behind the maps' reads; they have a lane of their own |
| 48 MiB, so that no merging ahead happens | 134 s | Maps at the disks' cap throughout, and 3.0 crossings. All the rest is the reduce |
| Merging on its own thread, 16 bytes less a record, the [weighted sample](weighted-sample.md) | 130 s | These three were measured only together. The reduce takes 470 core-seconds |

The release took 129 s with the same buffer. It summed genotypes in the maps, where cores wait for the disk anyway, and so had a smaller shuffle and almost no reduce. Keeping
runs means that maps can't see the table, so those sums now follow the maps. That is the price of a later night of 30 s in place of 120, and it is the next thing to attack: homes could start the
sums of a first night as records arrive, since linear sums add in any order if they are exact.

## What it costs small jobs

`small` (4 GB in the page cache, 12 workers on one idle 32-core machine, warm nodes, three alternating runs) went from 0.71 to 0.93 s for `0058348` to 1.24 to 1.75 s, and a one-file job from
0.48 to 0.56 up to 0.76 s. That is past the fifth that may be lost, for these reasons, by the phases of the quietest runs:

| Phase | Release | Now | Why |
|---|---|---|---|
| Maps | 275 ms | 350 to 430 ms | They code genotypes in place of summing them, and workers copy slices while still in the JIT's first tiers |
| Gatherer | | 65 ms | A new step: the price of keeping no sample ids in the shuffle |
| Reduces | 105 ms | 350 to 390 ms | All sums are here now, and twelve workers compile their sort at once: they use 8 core-seconds a job, where they used 1.6 |

None of it grows with a real night, so it was left.
