# Making all disks end together

**Problem.** A map phase ends when its last worker does. Each task is local on only three workers, so a worker that has drawn too much
can't be helped by most of the cluster. The first scheduler was fully local in simulation, and still ended 9% late.

**Method.** The real planner and core among fake workers (`BalanceTest`): 600 workers in 20 racks, 8 groups headed by each, filled to 0.5
to 1.5 times the mean, 15,000 maps, 4 slots. The ideal is 100 s. Two models of a worker: its attempts share one disk, or each has a core
of its own. Figures are simulated seconds, for two seeds. All runs were 100% local.

| Rule | Disk: clean | six slow | death at 95 s | 12 workers | Cores: clean | six slow |
|---|---|---|---|---|---|---|
| A. Even shares | 108.8, 108.4 | 108.6, 109.2 | 110.9, 108.4 | 105.3, 105.5 | 111.2, 110.9 | 113.3, 112.6 |
| B. Earmarks; a free slot takes any local task | 110.0, 109.0 | 109.8, 112.2 | 111.3, 111.4 | 109.0, 102.7 | 111.8, 111.8 | 115.3, 115.8 |
| C. Earmarks; only if it overshoots by under half a task | 103.4, 103.8 | 109.2, 112.0 | 109.0, 106.5 | 102.5, 101.7 | 111.8, 111.8 | 115.4, 115.9 |
| D. Earmarks; only if it evens the two out | 102.1, 102.5 | 109.0, 112.0 | 109.0, 105.8 | 101.0, 101.7 | 112.2, 112.4 | 115.8, 115.9 |

In A, each group's backlog counts a third to each holder, and a free slot takes from the group whose other holders are the busiest. In
B to D, each waiting task is earmarked for one holder, longest first, and running attempts count by what their progress says is left.

**The wrong guess** was that a free slot should always be filled. B has the better bookkeeping and is no better than A. Slots share a
disk, so a worker that takes one more task at the end slows its other three, and ends a whole task later than a partner that had none
free. The gain comes from declining, and the earmarks are what make it safe to decline.

**Chosen: D.** It gains 6 s where disks are the limit, which is the consortium's case. It costs about 1 s where cores are, and up to
3 s with slow workers.

**Left open.**
- With slow workers, backups start only when a holder has an idle slot, so they come as unplanned load at the very end. Earmarking a backup
  as soon as an attempt is seen to be slow would spread it. Not tried.
- Bound by cores, 25 tasks in 4 slots take 7 waves under any rule (112 s). That needs smaller last tasks, not a better choice among them.
- Cost is bytes. A compressed byte takes many times the CPU of a plain one, and the plan does not know which is which.

## Backups that only added traffic

On a real cluster with one worker stopped as the maps ended, 12 of 24 reducers got backups, and the cross-rack shuffle grew from 9 MB to
15 to 18 MB. They were not slow: they were waiting for the stopped worker, which had not yet been given up. The simulation had not shown it,
as nothing there counts shuffled bytes. Now, while any worker is quiet, only reducers on quiet workers get backups, and the wait is excused afterwards.

## Lanes, not preemption

Lost maps must not wait for reducers that wait for them, and a small job must not wait for a large job's tasks, which can take minutes.
Killing attempts to make room would throw work away. Instead a launch may be marked to start at once, beside the slots, and the scheduler
bounds how many are. With that lane removed for lost maps, the random runs deadlock (seed 43). On a real cluster of 12 workers with
8 MiB/s disks, six one-file jobs beside a scan took 1.6 to 1.9 s each, against 0.14 s for one alone. The machine was busy with other work.

## What an event costs

With 1,000 fake workers, a job of 15,000 maps and 2,000 reduces, 19 small jobs resubmitted each second and one death, the core was busy for
4.5 s of 106 simulated seconds. An attempt's end took 29 µs on average and a tick 1.5 ms. The longest event, 200 ms, was taking in a
plan. These were timed on an overloaded machine, so they are only indicative.

## Simulated figures

These come from the real planner and core among fake workers, on a simulated clock, so they don't depend on hardware. Each worker has
4 slots that share one disk, and 25 maps. Groups are filled to between 0.5 and 1.5 times the mean. The ideal is 100 s, and all reads were local.

| Workers | Night | Seconds |
|---|---|---|
| 12 | Clean | 101.2 |
| 600 | Clean | 102.1 |
| 600 | Six workers at a fifth of their speed | 109.2 |
| 600 | A silent death of a home at 95 s | 109.0 |
| 600 | The same of a worker that is no home | 106.0 |
| 12 | A silent death of a home at 95 s | 112.8 |
| 12 | Clean, but bound by cores: 25 maps in 4 slots take 7 waves | 111.4 |

    mvn -pl scheduler -am test -Dtest=BalanceTest      # prints to scheduler/target/surefire-reports/*-output.txt
    mvn -pl scheduler -am test -Dtest=RandomFaultsTest -Dseeds=10000
