# Reduces that start only when their partitions are whole

**Problem.** In `0058348` a reduce started when the maps were done, and fetched what it lacked from inside its slot. When a map was lost, every slot
of the cluster held a waiting reducer. Lost maps needed a lane of their own, and another job's map of 300 MB never got a slot at all.

**Choice.** Homes collect without a task, and say which partitions they have whole for a digest. A reduce waits outside the backlog until then.
The lane for lost maps went, and so did the rule by which a worker's reducers yield to maps. Lost maps still may use the two places beside the slots:
a reduce of many phenotypes takes minutes, and a rerun that waited for one would delay the refilled partition by as much.

**Which maps run again.** A lost worker's finished maps are only marked. They run again when a needed partition starts from nothing, since it lacks them
for certain, or when a home reports them. A partition whose reduces are done gets no new home, because filling it would rerun maps for nothing.
In `BalanceTest` (simulated, ideal 100 s, a silent death at 95 s):

| Workers | The dead worker | Finished maps run again | Seconds |
|---|---|---|---|
| 600 | No home, and all its output pulled | 0 | 106.0 |
| 600 | A home | 20 | 109.0 |
| 12 | A home | 15 to 25 | 112.8 |

The last was 105.0 with the old shuffle, whose mate had a copy of what a home kept for itself. That is the price of the log at the sender: see [the shuffle](shuffle-at-homes.md).

**The gatherer's file** is logged before any reduce starts, which costs one entry of the log. Starting at once would let two reduces read the files of two attempts,
if the first one's block were sealed before it was recorded. It has no name, like an attachment, so nothing has to be taken out of the output at the commit.

**What failed.** Recording a second gatherer drops the reduces that read the first. The random-fault test then found, at its second seed, that a worker offered such a
reduce to the next scheduler, which took it over and recorded bytes that had been freed. Before, a replaced result was always shadowed by its replacement.
A reduce is now taken over only if it was launched after the logged gatherer. The same test found a crash on the empty last parts of a job with few keys.

**Moving a reduce.** Maps compare their wait with their length in bytes. That says little of a reduce, whose time per byte varies a thousandfold with the
phenotypes. So a reduce moves when its wait in seconds exceeds the time to stream it. The two rates, 50 MiB/s in a rack and 2 MiB/s across, are a judgement:
the second is about a worker's share of a full uplink, so that a sort's bytes still cross racks once.

**Sizes.** At first all reduces had the same cost, and the scheduler guessed a reduce's bytes from the job's, and its home by taking keys for numbers. On twelve machines a later
night then ended with reduces that ran away from their homes at a link's speed, for 11 s of 48 on one cohort and 65 s of 127 on another. Three things in the code could do that, and the
runs don't tell which did: a large partition looked like a straggler, backups crossed racks at any price, and the guess fails where a range spans two chromosomes. Now each home says how
many bytes each reduce will read there. That gives the home, the order, what counts as slow, and the price of a move or a backup.

**Backups.** The old rule paused them while many reducers were receiving, which no longer happens. It now pauses them while tasks that write are slow on over an
eighth of the workers. A killed backup used to take its runner down after 5 s, with every map in it. It now gets 60 s if it has neighbours.
