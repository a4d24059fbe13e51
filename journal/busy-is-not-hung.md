# Busy is not hung

## Problem

In [the second run on 600 workers](six-hundred-workers.md#the-second-run), jobs went on without sound workers, and over 500 repairs began. The leader's log was not kept, and named no cause anyway.

The first guess was `Trial`. But a worker that is only cut off starts no repair. The workers' logs show two bursts of repair, of 40 and 366 groups, no failed heartbeat, and only two lost sessions, at other times.
That leaves `hung`, which jobs report in the same words as a cut. A worker called itself hung when one disk operation, or one sleeping virtual thread, had waited 20 s. Closes took up to 17 s in these runs.
Which of the two it was is not known.

## Experiments

One run each, on a busy machine.

| Load | Before the change |
|---|---|
| Three of six workers on two cores beside 60 busy loops, during a scan and 40 s after it | No verdict. The kernel shares cores fairly |
| Four `dd` in a worker's cgroup, whose writes are capped at 4 MiB/s | `hung` twice in 80 s, while the disk wrote at its cap. 17 repairs began, and rebalancing then moved groups back |
| An RPC server with two carriers, and 200 callers that each cost it 5 ms | It served 350 calls a second, while a sleep of 1 s took 11 s. With the JDK's default pollers the sleep never ended, and with dearer calls half of the trials said "no connections" |

In JDK 25 a carrier stays with one queue for as long as that has work. Busy connections therefore starve timers and new connections, which come through other queues. "Load delays everything alike" was wrong.

## Options

| Option | Verdict |
|---|---|
| A minute for every hang | Not built. A frozen disk would hold writers and jobs three times as long |
| The leader excuses many hung workers at once | Not built. The first night's burst was about one worker's groups |
| More carriers | Not built. By reading, each would stay with the same queue |
| **Ask whether other work gets through** | Chosen |

- A disk gets a minute, not 20 s, while the kernel counts finished writes on each of the worker's devices. A file system that names no device, such as Btrfs or FUSE, keeps 20 s.
- A worker isn't paralysed while any of its connections gets to read.
- A worker whose threads wait seconds for a turn says so. The leader then ignores its lost links, as after a restart, but for those that every report of a minute has named. At first there was no such limit, so a worker that stayed busy was never found cut off. A limit on the overload itself would have blamed a busy worker for one slow connection.
- The leader logs each verdict with its evidence.

Under the same four `dd`, the worker stayed `ready`, and no repair began. The second and third changes have only unit tests.

## Left

New connections to such a worker [were dealt with later](bugs/busy-node-takes-no-connection.md). Four writes in that run failed on handshakes with one machine, perhaps so. A job's `Crew` can still do without a source that its homes can't reach.
