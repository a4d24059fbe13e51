# Slow is not dead

## Problem

On twelve machines with capped links and no fault, an 18 GB sort ran 494 maps again, of 279. Full links had round trips of 40 to
270 ms and dropped packets. A TCP connection that loses its last packet twice is mute for three retransmission time-outs, which is
seconds, and a new TLS connection takes five round trips. Both met limits of 3 s. Each failure closed a connection and reran a map,
which added load. Longer limits would have made every real death cost as much.

## Options

| | For | Against |
|---|---|---|
| Longer or adaptive time-outs | No new mechanism | TCP backs off exponentially, so no limit that suits a death is safe |
| Ask the leader whether the peer reports | Exists already | Heartbeats cross the same links by TCP, and say nothing of a cut between two workers |
| Probe with fresh TCP connections | No new port | Two round trips and four packets for each answer, and an accept on a server that may be overloaded |
| **Ping by UDP while a call waits** | One round trip, each try independent, no cost while bytes flow | Operators must open UDP too |

Only the last was built. With a tenth of round trips lost, eleven pings in a row fail once in 10¹¹. Pings start after 0.7 s, since
waiting streams already show life twice a second. A peer that only answers pings gets ten times the limit and 30 s at most, so that
a stuck process is not waited for without end.

## What it gained by itself

Four racks of five workers in network namespaces, with TLS, uplinks of 40 Mbit/s and queues of 300 ms, sorting 300 MB twice in 160 maps.
Both rows have the **old** shuffle. The host was shared, so the times only guide.

| | Maps run again in the second sort | Failed fetches | Seconds |
|---|---|---|---|
| `0058348`, four runs | 73 to 92 | Not counted | Not recorded |
| Pings and kept connections (`916cd95`), one run | 0 | 0 | 39.1 and 36.3, with uplinks 75 and 84% busy |

Pings and kept connections came in one change, and were not measured apart. With the new shuffle (`99d4e93`), one run on a busier host
also reran nothing, and took 46.7 and 42.7 s.

## Other time-outs that made work

| Where | Was | Now |
|---|---|---|
| A write pipeline | Broken after 3 s without a message | Broken after 3 s without life. Two hand-counted clocks went |
| A hedged read | A second stream after 1 to 1.5 s, even while a chunk's bytes were arriving. The first source was then doubted, so readers disagreed on a chunk's owner | Not while the source shows life |
| A busy rack cache | Refused after 5 s, and a second cache fetched the chunk again | Waits while its loads receive bytes |
| A hedged small write | Five tries a second apart | Each waits twice as long |
| Heartbeats, and the scheduler's sessions | Silent after 3 s | Pinged first |
| A move for balance | Sealed a group's open blocks, so a finished task's commit was refused | Takes only groups without open blocks |

The last is no time-out. The fault runner's new bound on reruns found it: one map of 18 ran again, in two of five runs under full uplinks.
The cause was traced in one of them. The others in the table come from reading the code.

## Partial cuts

**The leader.** The first idea was to hand leadership over when the leader hears no workers. But a leader can't know that clients fail
to reach it, its successor may have lost other links, and each hand-over restarts the scheduler. A relay through a follower covers all
of those, needs no election, and lives in the RPC layer, so no caller changed. The follower passes bytes on after telling the leader
the caller's role, so each request is still checked where it is served.

**Workers.** A failed link has two ends, and each blames the other: an isolated worker had healthy ones avoided one by one. The leader
takes a greedy vertex cover of the reported links. One report can't say which end is at fault, so while any link is down each heartbeat's
answer names two workers to try. In a model with five racks of six, one lost call led to exactly the cut rack within 6 s (`CutsTest`).

Writers whose head was cut off had blamed healthy workers, and at first placement honoured their lists over the leader's own. Writes stalled
for up to 20 s while a rack was cut. With the leader's list first, heads told to stop lending blocks across the cut, and one second for a
node that is already out of reach, the worst was 7 s. Those three were not measured apart.

## Does the fault runner's `full-uplinks` notice?

At first it did not: with pings switched off it passed four times of four. Six workers' few streams, under BBR, fill a queue but lose
little. With a tenth of the packets between racks lost besides, the build without pings had three of six workers doubted and 23% of a
job's maps run again in one of two runs. With pings, neither happened.

## Wrong guesses

- With pings, the writer's question to the leader about a head that grants no block seemed needless. It is not: a head in a rack that has
  lost the leader answers pings, and a write waited 32 s. The bound on stalls caught it.
- A write's 20 s for finding a head seemed ample. With 60 machines of two cores each opening 120 streams at once, one head used it all,
  and every `put` was refused. Heads that don't answer now get two minutes in all.
- A worker that had just restarted was listed as cut off for 3 s, on reports from before its return. They now don't count for 5 s.

## Not done

Raft's election time-out of 1 to 1.5 s takes no account of pings. With members in three racks and queues of 100 to 1,000 ms there was
no election, but heavier loss may cause some.

The rack cache's second copy in racks of 30 was not reproduced. Its two likely causes, in the table above, each have a test.
