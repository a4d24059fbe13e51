# The metadata leader at 2,000 workers

**The problem.** A review listed work under the heartbeats' lock that grew with workers squared, or with all groups at each tick. Reading found more of the kind: placing a block, leases, open writes,
forgetting groups, the balance, and the search for repair targets.

**Method.** The real `Controller` on the topology of `LargeClusterTest`: 2,000 workers, 64,000 groups, no open blocks, no network. The thread's CPU time on a busy machine, three runs each, `81c1d0a9` against `2b89f409`.

| | Before | After | By |
|---|---|---|---|
| The list of peers, µs | 279, 290, 326 | Under 1 | Built once for each version of the roster. Callers name the version that they have, and get the list only if it has changed |
| Placing a block, µs | 628, 863, 782 | 34, 53, 45 | The pool of workers is built once too. So is the list for link checks |
| A tick, ms | 26, 32, 23 | 3.8, 3.7, 3.0 | The topology indexes the groups that are written, moving or empty. Repair looks at those of doubtful workers, and sweeps 256 others |
| All ticks of a second, ms | 328, 386, 243 | 26, 29, 24 | That, and the balance is added up every 32 s at this size, unless data is being drained or evened out |
| The tick at which 39 dead workers are due, ms | 2,716, 5,536, 3,673 | 142, 129, 70 | A tick searches for 50 targets, where it started 2,528 repairs. Waiting groups take turns |
| All heartbeats of a second, ms | 109, 117, 88 | 105, 112, 100 | Unchanged |

The worst of these was not in the review: a lost rack would have held every heartbeat for seconds.

| Option for the lists | Verdict |
|---|---|
| Publish them at each tick | A worker's death or arrival would show up to 250 ms later, also to a writer that is waiting for it |
| **A version that ends at the next tick, registration, change of state, or moment at which a worker could fall silent** | Chosen. It is as fresh as before |

**Cost.** The repairs of a whole rack take about 20 s to start. A group that only needs a second rack may wait a minute for the sweep.

A drain or a rebalancing added up all groups each second, about 0.2 s by the figures above. It now does so at intervals that grow with them: every 8 s at this size, and every 2 s with the 16,000 groups that 2,000 workers form.

**Left.** `fsck` and each scrape of the metrics visit all groups. A heartbeat lists all of its worker's groups, but [those stay 24](stand-ins.md) whatever it stores.
