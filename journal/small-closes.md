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

**Next.** No single step is worth tuning, so the number of steps must fall. The leader could join the saves that wait together into one log entry, and a head could join small sessions into one pass through the pipeline.
One client's rate is what both together could reach.
