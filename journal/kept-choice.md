# Which kept shuffle a job takes

**Problem.** One form can have several kept shuffles: of the whole cohort, of a trial with one reduce, of one chromosome. A job's parts must not depend on
which it takes, but its time does. The scheduler knows only what workers answer: each shuffle's boundaries, its partitions' homes, and bytes of input by group.

**Choice.** The one that shares most bytes with the job, group by group, if it passes three tests. The thresholds are arithmetic and judgement. None was measured.

| Test | Why |
|---|---|
| It covers at most ten times the job's input | A home reads a partition's runs whole. Coded genotypes are 2 to 9% of the input, so at ten times, that is up to 0.9 of reading the input, and needs no decoding |
| It has half as many partitions as there are parts or workers | A trial with one reduce would otherwise put every later night on one disk |
| No partition has four times a worker's share of the parts | A job on one chromosome would otherwise read a few homes only |

Bytes by group can't tell two cohorts apart that were loaded side by side. They then share a shuffle, which is right but reads both. Exact coverage would
cost a look-up for each file, which is the maps' work.

**Waiting for answers.** The first version went on without a worker that had been quiet for 750 ms, and without any after 5 s. But a missing answer costs far more
than the wait: that worker's partitions are filled again and its files decoded again, and a later night's maps have all started before a late answer comes.
It also gave partitions to the very worker that was dying, as it was the emptiest. Now a worker is waited for until it is given up, which takes 3 s, or for 30 s if it lives.

**Moving partitions** to workers that have joined reads a slice of every kept log, on the night's critical path. So one partition in 32 moves each night, and only to
a worker with under half its share. Reduces that wait at a full home go to idle workers anyway.

**The id** is a hash of the job's id and its time of submission, so the core needs no source of randomness, and a repeated command gives the same one.
