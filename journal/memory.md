# One memory setting, and one launcher

## Problem

A worker's heap was 1 GiB on any machine, in an options file, and the shuffle took 40% of it. A runner had 1 GiB for each slot, whatever the machine
had. Benchmarks shrank the shuffle by editing that file. And `bin/roost` and `Jvm` each built command lines, so a local cluster's workers had only the quick
compiler while real ones had both. The new shuffle sorts and merges in the worker, and needs the optimising one.

Figures here are from a busy shared machine, one run each unless said.

## Sizing a heap from a flag

The heap is fixed before Java has read `--memory` or the node's file.

| Option | Verdict |
|---|---|
| The shell reads the flag and the file | A second parser of both, with its own errors. The launcher's look at `meta=127.*` was such a thing |
| A heap of a fixed part of the machine | Bounds nothing: a JVM fills what it may have with garbage |
| A small parent JVM that starts the worker | Two processes, and signals to pass on |
| **The worker replaces its own process, with `execv`** | Chosen. One more start of a JVM, the same process id, and one parser. A local cluster gives the option at once |

`Jvm` now only calls `bin/roost`, for nodes and runners alike.

## One profile

Commands of a local cluster used to run without the optimising compiler. `roost ls`, 12 runs of each in turn: a median of 258 ms with it and 240 ms without.
Commands on real clusters always paid that, so it is the one profile.

## The collector

The shuffle holds byte arrays of 10 KB to 32 MB for long. A model kept 4,000 MiB of such arrays alive while eight times as much passed, with two processors:

| Collector | Heap, MiB | Longest pause | Time | Full collections |
|---|---|---|---|---|
| Serial | 4,736 | 509 ms | 32.2 s | 73 |
| **Serial** | **5,376** | **450 ms** | **14.5 s** | **23** |
| G1 | 4,736 | Out of memory | | 235 |
| G1 | 5,376 | 43 ms | 6.8 s | 2 |

I expected to move to G1. It is quicker while it fits, but it rounds each large array up to whole regions, so by arithmetic a job whose arrays are just over half a region
needs twice its bytes, and running out ends the worker. Serial wastes nothing, and its cost is about 0.3 s for each GB that passes. Its pause grows with the buffer, so the default
buffer stops at 4 GiB. One pass needs only about 1 GB for a shuffle of 130 GB. The heap is 1.6 times the buffer and 256 MiB, so that its old generation holds the buffer and a quarter more.

## What a worker really takes

Three workers with `--memory 2g` sorted 700 MB. Anonymous memory of each, in MiB; 30 more are files that a machine's JVMs share:

| | Worker | With its runners |
|---|---|---|
| Newly started | 65 | 122 |
| At the peak, over three runs | 633 to 776 | 1,403 to 1,662 |
| 75 s after the sort | 150 to 238 | |
| The same, trimming the C library's heap | 192 to 195 | |
| **And with no dead objects left in place by a full collection** | **132 to 138** | 190 to 196 |

I suspected the compiler's freed memory, but most of it was heap: Serial leaves up to 5% of a large heap uncompacted, and then keeps three times that.
Trimming showed no gain by itself beyond evening the workers out, and the last change was not tried without it.

## Runners

Any one runner may run all of a worker's tasks, so each may take all of the runners' memory, and two can pass it together.

| Option | Verdict |
|---|---|
| Divide it among the runners | A running JVM can't be given less |
| Stop the largest when the sum is passed | A heap holds garbage too, so sound jobs would fail |
| A cgroup of the worker's own making | Needs rights that a worker doesn't have |
| **Stop idle runners once 70% is taken** | Chosen |
| **Past the bound, start nothing and stop the youngest attempt, without blame** | Chosen too. Garbage then costs an attempt's work and no job. Streamed programs are counted, and looked for every 2 s, since that reads the table of processes |
| Fail a task that passes the bound alone | It would break streaming jobs that ran under the release, whose programs had no bound |

## What I got wrong

I first removed `--task-memory`, as there was to be one setting. Every script that passed it then failed to start a worker. It is back, and must fit in a `--memory` that is given.
