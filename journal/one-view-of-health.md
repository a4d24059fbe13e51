# One view of health

## Problem

The metadata leader and the scheduler each kept deadlines, pinged, and had a rule for mass silence: 20 workers in three racks, against eight in four. Neither used what the other had heard.
And both judged by signs of life, which are small. Behind a wrong MTU every sign arrives and no work does, so each layer had grown a patch of its own, and three known issues remained.

## The view

`roost.wire.health` has no I/O. One `HealthView` lasts for a leader's term, and has `Vitals` for each worker.

- A worker owes a report and a session. Life in either, or a ping's answer, excuses the other for up to 30 s. A death still takes 3 s, or 0.5 s if the session closes.
- A mass is eight workers in three racks, and more than a rack and two machines. So eight deaths at once in exactly three racks now hold jobs for 30 s, where it took four racks.
- A session's signs of life end in its own thread, and no longer pass through the scheduler's.

| Option | Verdict |
|---|---|
| The controller publishes a list for the scheduler | Not built. A tick of 250 ms, and the controller's lock, would come between a death and the rerun |
| One deadline for both | Not built. Storage would lose a worker at each broken session, or jobs would wait 3 s after `kill -9` |
| **One shared object, with a lock for each worker** | Chosen |

## Trying the path

When work has stood still for a second at a node that shows life, a `Trial` opens connections one after another, and asks for a padded echo on each. One echo clears the path.
Eight greetings without an echo mean that large packets are lost. Eight tries without a greeting mean that no connection gets through.
The verdict joins the lost links that callers already kept, so detours, the leader's cover and jobs needed no change. The workers' routine checks and the metadata nodes' `Hearing` use the same trial.

| Option | Verdict |
|---|---|
| Shorter time-outs | See [slow is not dead](slow-is-not-dead.md) |
| Large pings by UDP | Not built. They fail where TCP works, as behind a clamped segment size or a firewall that drops fragments |
| A padded call | Not built. Each fresh try would cost a key exchange, when cores may be full already |
| **An echo in place of the handshake, each try paced by the last one's greeting** | Chosen. Load delays greetings too, so it lengthens a trial and does not decide it |

A leader that shares a bad uplink with another node looks, to itself, like a sound leader with three sick followers. So every metadata node tries its links, and one that lacks a quorum asks whether another has one.
If so it steps down, and does not stand.

## Vanished clients

Each held one of 512 spare buffers on the heap for 30 s. Ending the slowest streams would have broken live ones on a full link. Spares now lie outside the heap, and only the limit of 12,000 connections bounds them, at 750 MiB.

## Figures

The fault runner, with eleven nodes in network namespaces under its workload, on a host that other work overloaded three to five times. The longest that any read or write was held, in seconds.
The earlier figures are testers' reports or arithmetic, and not runs of these faults.

| Fault | Earlier | Now |
|---|---|---|
| `worker-mtu` | 30 for each write | 5.3, 2.8. In the first, the leader cut the worker off after 3.6 s |
| `uplink-mtu` | The leader stayed | 9.2, 6.5. In the first, it stepped down after 4.5 s |
| `replies-lost` | Failure after 90 | 7.9, 6.6 |
| `clients-vanish`, 1,200 writes | 60 | 3.1 |

The trial gives the first three, with `Hearing` for the second, and the spares give the last. The shared view by itself was not meant to gain time, and was not timed.

With 2,000 workers, the look at all sessions takes 0.3 to 0.6 ms of each tick. A worker reports at most 64 lost links, where it reported all. With 800 workers cut from 1,200, that sample gave exactly the 800,
in 71 to 144 ms of CPU at each of the controller's ticks.

## Wrong guesses

- Reports at first excused a session without limit, since its connection times out anyway. The simulation's sessions don't, and its jobs hung. The limit now lies in the view.
- The first echo waited for all 9,000 bytes. By reading, that would have condemned the crawling link of `PipelineTest`. One full packet each way is proof enough.
- A worker's report is itself large on a real cluster. It would have turned from cut off to silent, and got tasks again through its session. The others' word now keeps it unfit.

## Left

- The code is longer, not shorter: by 200 lines for the view, and 310 for the trial and the spares.
- A job's `Crew` still extends the leader's cover by its homes' reports: see [lasting cuts](lasting-cuts.md).
- The cover is computed anew at each tick, also when no report has changed.
- A path that takes connections and returns nothing, as through a broken proxy, looks like a busy node for 30 s.
- A path that works only after the kernel has probed for a smaller MTU may be judged broken.
