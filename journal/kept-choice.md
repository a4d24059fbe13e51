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

## A crowded partition is no reason to start again

Second nights on twelve workers sometimes reused nothing. The third test was the cause: it compared a partition with an even share, and never asked what starting again would cost.

Thirteen generated `night` cohorts of 150 to 400 MB did not show it, and nor did a compressed panel that was loaded last, probably because the glance at the sample misses the last blocks. This did, on twelve workers: 78 MB of
batches, and then 32 MB of a panel whose sites lie in one partition. The release decoded all 110 MB again.

The fullest partition may now be as large as one worker's share of the input that the shuffle covers, since reading that is what a new shuffle costs. A scan's output is 2 to 9% of its
input, so twelve workers almost never start again, and 600 do when a partition has 11 to 50 times its share.

Splitting the crowded partition would be better than either. But a shuffle's partitions are fixed in its sources' logs, so that needs homes which take a range of a partition.
