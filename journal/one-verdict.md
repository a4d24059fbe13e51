# One verdict on each worker in a job

Follows [slow workers](slow-workers.md) and [lasting cuts](lasting-cuts.md).

## The problem

Three classes set a job's workers aside, each by its own rules. Only cuts asked whether the cluster was strained. Measured slowness had no cap, and ended with the first good report. And [nobody judged a home that was slow to pull](bugs/starved-home.md).

## The design

`Verdicts` alone spares or excludes a worker. `Crew` only records that.

| Evidence | Of what |
|---|---|
| `SlowWorkers` | Disks and cores that are slow by the worker's own measurement |
| `StarvingHomes` | Reducers that wait for their own home |
| `SlowPulls` | Records that flow to a home, or from a source, at under a quarter of the job's usual speed |
| `CutOffWorkers`, `BrokenLinks` | A cut that holds the job up |

- **The guard.** Nobody is set aside while the cluster is strained.
- **The cap.** An eighth of the workers may be slow, or two machines or one rack if that is no more than half. Beyond that, only those count that have under a third of the other slow ones' speed. Cuts have no cap, since the job can't go on across one.
- **The doubt.** A worker must seem sick for a new home's round of the sources: 8 s on 600 workers, and no time under 68. That now [holds for cuts too](bugs/full-link-taken-for-cut.md).
- **The back-off.** A verdict lasts two minutes, and twice as long each time. It lasts longer while the worker still measures itself as slow.

`Stragglers` sets nobody aside, so it stayed as it was, but for [its rule on quiet workers](bugs/quiet-worker-stops-backups.md).

## A gauge for starved cores

| Option | Verdict |
|---|---|
| Time a fixed calculation | Work that is short enough to do each second ends within one turn, so it sees no rivals |
| How late a sleep ends | Takes collections and pauses for starvation |
| The share of its ready time in which a thread runs | A thread that mostly sleeps runs for microseconds, so one rival looks like fifty |
| The machine's load, or its pressure file | Blind to a process that is pinned to some cores |
| **The kernel's count of one thread's wait for each turn** | Chosen. It is one small file |

On Linux 7.3, a thread that sleeps for a quarter of a second waited this long for a core:

| Busy rivals on it | 0 | 1 | 4 | 8 | 17 | 50 |
|---|---|---|---|---|---|---|
| Milliseconds | 0 | 0 to 1 | 1 to 2 | 2 to 5 | 4 to 6 | 13 to 23 |

A worker is starved if it waits 10 ms or more, and five times as long as the median worker, with 1 ms added to both. So that takes about 35 rivals among idle machines, and more where all are busy. My first rule, ten times with 2 ms added, would have missed 50. The pace that follows errs high.

**A worker's own tasks can make it wait too,** as when `each` runs programs of many threads on a few machines. Moving those would only move the queue. So the wait counts only while the worker and all its descendants get under a quarter of the cores. They are counted only when the wait is long.

Kernels before 6.6 favour threads that have slept, so the gauge may see little there. That was not tried. The homes' pulls would still show it.

## Judging a home's pulls

| Option | Verdict |
|---|---|
| Move a home that has been the last for as long as moving takes | Needs no message. But a home with a crowded partition, or a refill, is always the last, and so would its successor be |
| **Compare its bytes a second with the other homes'** | Chosen. The usual speed is held down by the maps, so a sound home that is catching up is well above it |

The wait that remains is what it lacks of the usual bytes, at its speed. A standstill would make that endless, so it counts for eight times its length at most. Nobody is judged while most homes are late, and that time is added to the cost of moving.

If homes on two machines wait only for the same few sources, their bytes count for those sources. A slow home keeps its map output unless that happens, since a link may be congested one way.

**My first version spared a sound home** in the fault `full-uplinks`. It lacked one source, whose stream stood still for 3 s, and that was projected to 24.
Only a home that lacks many sources is now projected, and only a source that most homes lack, or that is known to be slow, counts in full. A few stalled streams get eight times the usual patience.

## Simulated

Homes pull for 165 s or more, over links that differ up to twofold. At 30 s one worker dies, or its link falls to a fiftieth (`LongReducesTest`). One run each.

| Workers | Dead | Congested |
|---|---|---|
| 12 | 565 s | 498 s |
| 600 | 578 s | 584 s |
| 2,010, with a quarter of the groups, so that it fits in memory | 1,198 s | Did not finish in the time that I had |

On real processes, `roost status` named a worker with 50 rivals on its core, and not one with 20.

## Left

- Pulls are judged only once the maps are done. A congested link costs a long first night as much as a death at that moment.
- `roost status` names starved cores, but only `roost job status` names a congested link.
- One home that waits for one source, which no gauge calls slow, is taken for the slow one, after 40 s or more.
