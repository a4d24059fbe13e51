# Watching a cluster

## The problem

An operator needs a page, metrics and a job's history. Three things made that harder than it sounds.

- The scheduler is one thread and the controller is one lock. A page left open in twenty tabs must not reach either.
- What a scheduler knew of a running job died with it. Reading `Tally` showed that failure logs and planning time were never
  handed over, and that nothing at all was before the first reduce ended, except the input bytes of maps still held. A cancelled
  job had an empty report.
- Any credential that can list files can also run code on every worker. A browser and Prometheus should not hold one.

Only the chosen designs were built. The others below lost on reasoning, and have no figures.

## The timeline lives in the log

| Option | Verdict |
|---|---|
| In the scheduler's memory, stored with the job's end | Each watcher would take the scheduler's thread, and a failover would lose the night's first hours |
| Log finished attempts, and the list of running ones | That list is about 70 KB at 600 workers (arithmetic), every 2 s |
| **Log each start and each end once** | A timeline only grows, so the page asks for what it lacks, and any member can answer |

The same entry carries the job's figures, which closes the gap at a failover. Totals alone would have made it worse: a successor
that trusts them misses the maps that ended since, and one that also counts the workers' held maps counts most twice. So the entry
has a bit for each map that it includes. A scan of 1.7 GB on 12 workers, with the leader killed at 9 s of 15, reported
1,794.9 MB read, as did the next scan under one leader.

The entries are written and forgotten, and the last follows the job's end. So no job waits for one, and one under 2 s writes only that
last one. The price is that a leader which dies just after a job's end takes the last bars with it. They ride in
`RecordResults`, since a member that has not been upgraded yet stops at a command kind that it doesn't know.

The seeded simulation drops these entries, so it does not test them. `ChronicleTest` and `JobHistoryTest` do.

## The page is a client

`web` runs in each metadata node but knows only RPC. That gave failover for nothing, and lets a test put it in front of a made-up
cluster. Workers have no port for metrics, so they load none of this.

Tokens are an HMAC under the user's own credential. The first proposal was HTTP Basic with the credential as the password. It
needs less code, but leaves a key that runs jobs in a browser's store and in Prometheus's configuration. A token is kept in
`localStorage`, not in a cookie, which a browser would also send to every other port of that host.

Logs go through the JDK's `FileHandler`, which rotates, and adds no library to a worker.

## Figures

All are indicative: ten cores set aside on a shared host, whose memory and disks were busy.

| What | Method | Runs |
|---|---|---|
| Sign in to 600 workers on screen | `MadeUpClusterTest#thePage*`, at the commit that became `d3a9535`: real server and headless Chromium, made-up state, each run cold | 827, 701, 909 ms |
| A rack's 30 workers | The same | 58, 60, 56 ms |
| A job's 17,017 attempts on screen | The same | 597, 599, 669 ms |
| Drawing them again, without a GPU | The same | 65, 62, 60 ms |
| The controller's lock, for one overview | Timers around the calls in `bin/simulate scale 24 6000000` (600 workers, 4,800 groups), at `58e443f`, not committed | 39 and 24 ms, then 10 to 13 ms in ten more |

An overview is taken at most every 3 s by a node that has watchers, so each such node takes 0.4% of the lock.

Before and after `853c25a`, which added the module and changed the logging. Trained builds, 2 × 2 workers, alternating:

| | Before | After |
|---|---|---|
| `cluster start` | 2.64, 2.72, 2.90, 2.44, 2.72 s | 2.74, 2.67, 2.44, 2.67, 2.87 s |
| `ls /`, median of 15 | 224, 208, 217, 223, 219 ms | 230, 249, 178, 192, 230 ms |
| An idle worker, resident | 89 MB each time | 88 to 89 MB |

The noise would hide 20 ms in `ls`.

## What looking found

No test caught any of these.

- After a real failover, most workers showed two grey "stopped" bars. Those maps had ended while there was no scheduler. The new
  one adopted each attempt, took its output from the worker's list, and then killed the attempt as a duplicate. The job was right
  and the timeline wrong.
- Moving the focus to the content, for keyboard users, drew a box around the whole page.
- Three warnings pushed the job below the fold, and "map 0" broke over two lines beside a long reason.

Debian's Prometheus 2.42 scraped five nodes over TLS with the manual's configuration, in a network namespace. A failed job, a killed
worker, a killed metadata node and then a lost quorum each raised its example alert. The five other alerts are only checked for
syntax and for the names that they use.
