# Lagging followers

Follows [analysts-first.md](analysts-first.md), which sent reads to the followers.

**The problem.** On 600 workers, a load of about 60,000 files a second ran beside 1,000 reads and 200 listings a second. Of those, 2,400 failed, and others took up to 47 s. The release, whose clients read at the leader, had a p99 of 0.12 s for `ls`.
The thread that applies the log was 73% busy on the leader, and 70, 86, 92 and 97% on the followers. A commit waits only for the followers' logs, so nothing held the load to the slower machines' pace.
Their reads waited 2 s for the state, held their seats meanwhile, and the next ones were turned away. Such a follower could also have been elected, and would have served nobody until it had caught up.

| Option | Verdict |
|---|---|
| **A follower that is 50 ms behind refuses a read at once, and names the leader** | Chosen. It serves short commands and older clients too |
| The client races each read at two members | A hand-off between threads for every read. Not built |
| **The client leaves a follower that is silent for 150 ms** | Chosen, for a pause or a death, where the follower can't refuse |
| A read waits only for what the leader has applied | An entry's index reaches clients while it is being applied, and conditional saves rely on it. So a read must still wait for that entry, which by arithmetic only halves its wait. Not built |
| Loads go at the slowest member's pace | A slow machine would cost more than a dead one |
| Loads use two thirds of the leader's thread at most | Every load would lose up to a third, also on equal machines |
| **Loads wait while no quorum is within a second, and a member that isn't stands for election last** | Chosen |

A read at the leader also waits for the commits before it, by arithmetic up to 60 ms. With 32 seats among ten owners, that allows each about 70 reads a second, and the busiest made 290. So there are now 256 seats for reads, and as many for closes.

## Measured

A local cluster on four cores loaded 300,000 files, beside 60 reads, 12 listings and 4 closes a second. A control group gave two followers' apply threads a tenth of a core each. One run each, without start-up caches.

| p90 and p99, ms | Read | `ls` | Close |
|---|---|---|---|
| Before | 413; 2,323 | 438; 2,301 | 406; 606 |
| After | 278; 428 | 266; 392 | 301; 485 |

The cores were full: with no follower held back, reads had a p99 of 496 before and 535 after. The changes were not timed apart, and have not run on many machines.

**A wrong start.** Raising those threads' nice value changed nothing, since each node has a scheduling group of its own.

## A cheaper entry

Not found. Of a follower's time for a loaded file, RocksDB's look-ups take 24%, mostly to see that the name is free, and its write 12%. Nothing else has a tenth.
