# Small closes

**The problem.** Since [each save waits for a witness](bugs/last-second-passes-unnoticed.md), closes of 4 KiB had lost a third of their rate. The target is 4,000 a second from 64 clients. The release made about 1,000.
For each save the leader shuffled all workers, and called three. Each of those checked its free space, wrote and synced a new file, renamed it, and synced the folder.

## What changed

| Change | Alone |
|---|---|
| One panel for the term, whose slow members are replaced | Choosing witnesses among 2,000 workers: 293, 451 and 282 µs of CPU under the heartbeats' lock, now 2 to 3. Saves share calls at any size of cluster |
| The index in its own file, written in place to two pages in turn | One witness's write, median of 400: 5.6, 3.5 and 3.0 ms, now 0.86, 1.1 and 0.88 |
| A watermark: a save that any synced index covers makes no call | Not timed alone |

The guarantee is the same. A process's first write, and the first after a failure, replaces the whole file. Otherwise it could overwrite the only page that had reached the disk.

## Whole closes

`bench/scenarios/Closes.java`, 64 threads for 12 s on a new local cluster of four workers, without start-up caches. All ten JVMs shared eight cores with other work, at a load of 130 to 220, and got about five.
So the rates say little. "Before" is `81c1d0a9`, and "after" is `2b89f409` or a little later.

| | Before | After | After, with Java's default thresholds for the optimising compiler |
|---|---|---|---|
| 64 clients, closes a second | 286, 305, 239 | 235, 293, 216 | 129, 273, 120 |
| One client | 1,360, 1,184, 1,094 | 1,403, 1,245, 1,046 | 1,120, 1,357, 540 |
| The workers' system time for a close of one client, µs | 358, 403, 439 | 242, 303, 270 | 278, 252, 245 |

**These runs show no gain in rate, and the target is missed.** With 64 clients all three were a little slower. One earlier pair, at a load of 50, had 302 against 509 for 64 clients, and 1,327 against 2,349 for one. It needs repeating on a quiet machine.

## Where the time goes

Short of cores, the limit is CPU, and the metadata nodes take over half of it: in the second 12 s of that pair, 6.5 ms for each close, against 4.6 in the workers and 1.6 in the client.
One client is three to five times cheaper, because its files share a pipeline and a command. A profile of 50 s with 64 clients is flat:

| Share of the process's samples | Leader | Follower | Worker |
|---|---|---|---|
| Applying entries, of which Roost's own state machine | 22%, 12% | 39%, 24% | |
| Compiling | 15% | 18% | 19% |
| Sending or receiving entries | 12% | 12% | |
| Write sessions, and their disk work | | | 24%, 16% |
| Witnessing | 3% | | 4% |

**A wrong guess.** Nodes optimise a method only after 30,000 calls, which these runs never reach. Lowering that made it worse, since the compiler then competes for the same cores.

No single step is worth tuning, so the number of steps had to fall.

## Joining separate clients

| Step | Chosen | What lost |
|---|---|---|
| The pipeline | A head keeps one pass of small writes in flight. It borrows a block from itself, deals the room out, and sends all the frames in one step | Writers send first and the head gives the frames their addresses: no waiting for writers, but one that gives up doesn't know where its bytes went, so no purge could hasten them |
| A slow writer | After 50 ms its room is filled with zeros. It writes again alone, and blames nobody | Waiting for it would let one paused client hold up a head |
| A slow pass | The next starts beside it after three times the usual time, between 10 and 100 ms | A fixed 20 ms, which a loaded machine always exceeds |
| The log | The leader keeps one entry of small saves in flight. Each save keeps its id, sender and remembered reply. A refusal or a repeat undoes the entry, and each is logged by itself | A savepoint for each save: the changes to groups are kept in memory, and would need one too |

A lone writer waits for nobody at either step. The two changes were not timed apart, but the workers' column is the first's, and the metadata's the second's.

64 clients, 8 s each, in turns, on four workers or DataNodes, at a load of 95 to 110 on 32 cores. The first round was cold. HDFS 3.5 had `SYNC_BLOCK` and one NameNode.

| | Closes a second | Metadata nodes' CPU for a close, ms | Workers' |
|---|---|---|---|
| Before | 253, 767, 650 | 8.0, 5.4, 4.7 | 5.4, 4.2, 3.6 |
| **After** | 767, 1,600, 1,035 | 2.7, 1.9, 2.0 | 2.4, 1.6, 1.6 |
| HDFS | 194, 259, 163 | | |

That is twice the rate for 40% of the CPU, and four to six times HDFS. **4,000 a second is not shown,** since the machine was never quiet. At 3.5 ms a close it needs 14 cores for the nodes.
With a worker paused for 7 s, the worst close took 3.5 to 4.3 s, before and after. With a pause and then the deaths of a worker and the leader it took 12 s, and every acknowledged file was there.

The profile is still flat. In a worker, syncs are 12% and sockets 9%. In a follower, RocksDB's reads are 14%. The leader spends 10% on receipts, half of it in making a new HMAC for each.

## Against the release, on an idle machine

The release and `8651db88` took turns.

| | Release | `8651db88` |
|---|---|---|
| Closes a second, from 64 clients | 1,089, 1,010, 1,106 | 2,144, 2,159, 2,098 |
| The same from one client | 2,483, 2,558, 2,658 | 2,293, 2,380, 2,176 |
| Small reads a second | 6,965, 7,376, 7,670 | 7,042, 7,082, 6,882 |
| Seconds to load `small` | 14.7, 12.3, 12.6 | 14.1, 10.1, 12.4 |
