# The second copy: a log at the source, or a copy at the home's mate

Follows [shuffle-at-homes.md](shuffle-at-homes.md), which chose the log by reasoning alone.

## The problem

A home has a slice of every map, so without a second copy one death reruns them all. That copy is one of the shuffle's three crossings, wherever it lies.
The log has a visible price: a dead worker's finished maps run again, 20 of 300 on twelve machines. A copy at a rack mate would save those, so it was built too.

**The log stays.** The two tie on a clean night, and the mate is a tenth quicker after one or two deaths among eight workers. But when both of a pair die it maps
everything again, and a rack's outage takes every pair in the rack.

## The two

| | Log | Mate |
|---|---|---|
| Commit | `ed3d80c5`, which is `4d32567e` with byte counters | `28212616`. Timed at `a96dd5d9`, which differs in one test |
| The copy | The source writes each batch out, unsorted | A home passes each pull on to its mate in the rack, and then tells the source, which lets go of those slices. The mate sorts, and writes runs of its own |
| Sources write | Everything | Only what a stalled or dead home has not confirmed |
| A home dies | Its partitions are spread over others, and pulled from the logs | The mate takes them over, and pulls what it lacks |
| A source dies | Its maps run again | Its finished maps stand, unless a home lacks their last batches |
| A home and its mate die | As any two | Every map runs again |

The mate sorts so that it can take over at once. An unsorted copy would save cores and memory, but a takeover would first put the whole of it through one disk twice more.

## First nights

One idle 32-core AMD EPYC VM ran two clusters side by side, on 16 cores each. Each had eight workers in two racks, and a `night` cohort of 7.5 GB, whose one read is 18 s.
The caps were **Roost's own throttles**, which never fill a queue or drop a packet: disks of 50 MiB/s, uplinks of 40 MiB/s, and seeks of 0.5 ms, scaled down with the requests.
A worker shuffled 76 MB through 10 MiB, about as little as lets neither side merge ahead. Workers were frozen once 90% of the maps were done, and repair was held off. Both were built with `ROOST_TRAIN=no`.

```sh
bench/second-copy load /tmp/sc                          # in 28212616
bench/second-copy LAUNCHER /tmp/sc clean one            # then: two pair. Each commit's launcher in turn, three times
```

All 24 outputs passed `roost verify`, and were the same bytes.

| Deaths | Seconds, log | Seconds, mate | Maps run again, log | Mate |
|---|---|---|---|---|
| None | 30.3, 30.5, 28.9 | 29.8, 31.4, 30.2 | 0 | 0 |
| One | 36.2, 35.8, 36.0 | **32.3, 33.2, 32.1** | 18, 18, 18 of 150 | 0, 0, 0 |
| Two, in different pairs | 53.7, 40.4, 40.8 | **38.9, 37.0, 37.1** | 36, 35, 35 of 153 | 2, 0, 3 |
| Both of a pair | **53.8, 42.5, 40.5** | 65.4, 69.8, 66.4 | 36, 33, 34 of 156 | 150, 153, 150 |

The log's two runs of 54 s were the first after a load, and ran at the same moment. They moved about the same bytes as the others, so I suspect the machine, but have no proof.

Medians, in MB by the workers' own counts, up to the end of saving. The shuffle is 605 MB.

| Deaths | Copy | Input read | Shuffle written | Of that, logs | Shuffle read | Within racks | Across racks | Workers' core-seconds |
|---|---|---|---|---|---|---|---|---|
| None | Log | 7,754 | 1,218 | 680 | 605 | 350 | 312 | 60 |
| | Mate | 7,772 | 1,096 | 2 | 538 | 971 | 313 | 66 |
| One | Log | 8,707 | 1,407 | 768 | 729 | 396 | 358 | 72 |
| | Mate | 7,753 | 1,076 | 1 | 544 | 940 | 301 | 69 |
| Two | Log | 9,603 | 1,559 | 816 | 840 | 462 | 422 | 78 |
| | Mate | 7,891 | 1,076 | 10 | 572 | 982 | 313 | 67 |
| A pair | Log | 9,525 | 1,650 | 864 | 865 | 532 | 428 | 79 |
| | Mate | 15,365 | 2,841 | 4 | 1,418 | 1,915 | 557 | 130 |

On a clean night both cross the disks three times and the racks once. The log's figures include its [mirrors](kept-runs.md#a-death-before-a-later-night), an eighth of the shuffle here and a 600th at
the real size. *Within racks* leaves those out, and includes what a home pulls from its own worker, which is as much. Core-seconds are without the runners'.

## Later nights

One run each, on 1.1 GB and a busy machine, so only the counts are given. Workers died as the night began. All passed `roost verify`, and five of the six were also
compared with a fresh scan by the other variant, whose bytes were the same.

| MB of input read, of about 1,200 | Log | Mate |
|---|---|---|
| No death: new files and the sample | 69 | 68 |
| One death, with a sixteenth decoded again | 136 | 128 |
| Both of a pair | 383 | 1,224 |

## 600 workers, by arithmetic

A worker has 667 GB in 25 maps, a shuffle of 54 GB, 8 cores and a disk of 200 MB/s. The maps take 65 minutes, and the reduces 10 to 15 ([the sums](real-machines.md#400-tb)).
One map takes 135 s of a disk and 8 minutes of a core. A partition is 16 GB.

| | Log | Mate |
|---|---|---|
| A clean night | 162 GB of a worker's disk | The same. Also 54 GB each way inside the rack, a second sort, and two lots in the memory of one, so shorter runs |
| A death early in the maps | A 600th of the work again at most: 7 s | Nothing |
| A death as the last maps run | 25 maps start again side by side, on 40 or more partners: up to 8 minutes. Meanwhile four new homes write 16 GB each, in 80 s | The maps that it was running start again: the same 8 minutes |
| A death in the reduces | Its partitions wait those 8 minutes, while the others go on | No wait. The mate reads 108 GB, in 9 minutes |
| A death between nights | The next night's refill, 80 s | Nothing, but 54 GB to copy before the pair is safe again |
| Two at once | As one | As one, 598 times in 599. Otherwise **up to 65 minutes more** |
| A rack's outage | 750 maps again, a twentieth: 3 minutes of every disk, and 8 for the last of them | Fifteen pairs are lost: **up to 65 minutes more** |
| A later night that lacks a pair or a rack | Those workers' files are decoded | A first night: 75 to 80 minutes in place of 11 to 16 |

So eight workers flatter the mate. There, a dead worker's maps are an eighth of the job and must queue. Among 600 they run at once, and take no longer than the one map that either design must
repeat. What is left of the mate's gain is up to 8 minutes, for a death in the last fifth of a night. Its loss is an hour, rarely, and the morning's deadline is met or missed by the worst night.

A mate in another rack would survive the outage. It would send each byte across racks twice, which makes 42 minutes of uplink for a scan in place of 21, and slows a sort, which the uplinks bound. It was not built.

## What the variant lacks, and what failed

- It never makes a new copy after a death, so the survivor is unprotected, and the times above leave that work out. Nor can it move a partition, for a worker that joins or drains, or rebuild a damaged run,
  without running every map: the log serves all of those. A lasting cut between a home and its live mate would hang it.
- Sixteen of the scheduler core's 100 tests fail on it, in the classes for losses, cuts, gathering and kept shuffles, which were written for the log. They were not rewritten, and neither the
  shuffle's own tests nor the fault runner has passed on it.
- A map counts as finished a moment before every pair has its last batch, so two of the six runs in which the dead had live mates still ran finished maps again.
- In both, until all maps have been done once, every home pulls a rerun although it has the first attempt. With the merging ahead that follows, that is why the mate writes 2.6 times as much after losing a pair. Mending it would not save the second read of the input.
- I expected the second sort and the extra hop to slow a clean night. They cost 6 core-seconds and no time that shows, since cores wait for the disks. The mate even writes 4% less than log and runs together,
  as a run holds equal keys once.
