# Refills went back to a sick machine

In [the run on 600 workers](../limits-on-600-workers.md), one machine's cores were full even while the cluster idled. Nine workers in ten had ended a night's reduces at 126 s, and the last at 283.

The job had gone on without that machine's workers, one after another. By the log, two of them were set aside a second and third time, over two minutes after the first, and the last reduces each began about a minute after such a verdict.
So I infer that they had got partitions again when their terms ended. They were then the emptiest workers, which `Homes` prefers.

A job now gives new partitions to no machine on which it has ever set a worker aside, or on which one is slow or cut off, unless there is no other. Such a worker still gets tasks when its term ends, since those have backups.

`VerdictsTest.aWorkerThatWasSetAsideGetsNoRefillWhenItsTermEnds` failed before. A machine that has recovered now takes no share of that job's later refills.
