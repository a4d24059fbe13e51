# Small reads, and reads beside other work

**The problem.** Spark read small files half as fast as from HDFS. On 600 workers, `ls` had a median of 225 ms during the load and 315 ms during a purge.
All figures here are from a shared machine at a load of 60 to 190 on 32 cores, so trust the CPU and the ratios, roughly.

## The look-up

Every open asks a quorum, so that it is linearizable whatever the clocks do. At a follower that was a call to the leader, and from there an empty append through Ratis to each of four followers.

| Option | Verdict |
|---|---|
| A lease, for the leader or for a client's cache | No round trip, but a pause or a jumping clock would give a stale answer |
| Fetch the next files of the folder with each open | Spark sorts its files by size and deals them to executors, so neighbours help only where all sizes are equal. Each open would still need its look-up. Not built |
| Open with the status that a listing gave | Spark's text reader passes none, and a listing has no tickets and is not audited as a read. Not built |
| **The member asks the leader and one other, at the same time** | Chosen: two small calls in one round trip, and none through Ratis |

Each must be a voter in the caller's term and history. With the caller that is a quorum, so no later leader was elected before the read began. Reads that wait together share a call.
If it fails or takes 25 ms, the read goes the old way, which any quorum can answer, and the next call asks another member. An older leader answers in the old way, which is as good.

With four threads reading 4 KiB files, the metadata nodes' CPU for a read fell from 2.8 and 2.2 ms to 1.4 and 1.6, without the compilers'.
The old cluster's client may have asked a follower and the new one's its leader, which would flatter the change.

## The bytes

**A wrong guess:** the look-up was not the larger part. In Spark on Java 17, a task spent 37% of its time in Roost on the look-up, and 60% on the read.
Each read started a platform thread, so that a second holder could be raced against it. Those threads are now pooled. A worker also loads a read's first unit on the thread that it has, which saves two hand-offs.

Spark 4.1.2 read 5,000 text files of 0.2 to 4.5 KB, and 12 million rows of Parquet, with six threads. The systems had four nodes each and took turns, after a round of warming up. The sums were checked.
"After" has the new look-up too, and the changes were not timed apart.

| Seconds | Roost | HDFS | Ratio of the sums |
|---|---|---|---|
| Small files, before | 7.1, 7.9, 6.1 | 5.1, 5.5, 2.4 | 1.6 |
| Small files, after | 6.0, 4.3, 3.5 | 5.3, 2.6, 4.0 | 1.2 |
| Parquet, before | 0.67, 0.85, 0.40 | 0.77, 0.39, 0.36 | 1.3 |
| Parquet, after | 0.68, 0.45, 0.56 | 0.84, 0.42, 0.44 | 1.0 |

**Twice HDFS's speed is missed.** A task opens one file after another, and an open takes two round trips where HDFS takes one.
A worker still hands each small read to its disk's threads three times: to open the file, to ask whether it is cached, and to read it. One would do.

## Beside a load or a purge

A read waits until its member has applied all that is committed.

- Loaders kept 16,000 names in the log. At 11 µs each that is 176 ms, near the median that was seen. They now keep 4,000. A single commit can still be larger.
- A purge reaps one entry after another, and a read waits for the one under way. I purged 1.2 million interleaved extents in 180 blocks through the real state machine. An entry took 5 ms at first and 15 ms later, mostly in seeks among tombstones, and a manifest 2 ms.
  So I did not reproduce the 315 ms. The leader now shrinks the entries, to a tenth at most, while they take over 50 ms, which helps whatever makes them slow.

On a local cluster loaded at 50,000 files a second, `ls` then had a median of 12 ms and a p99 of 111 beside one loader, and 33 and 248 beside four. That misses the target of 100.
Neither change has been measured on many machines. If they are not enough, the next step is a read index of what the leader has applied. It must then tell followers of no later commit, or one of them could show more than the leader does.
