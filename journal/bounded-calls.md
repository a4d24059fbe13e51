# Bounded calls

## Problem

Each conversation has [a connection to itself](transport.md), and no caller limited what it sent. So a call that had to wait opened a connection, at several times a call's cost, and a backlog made itself longer.
A tester [hung a client for good](bugs/burst-hangs-client.md) with 20,000 reads at once. The same reads took 20 s if the program kept to 256 at a time, which showed that a bound was enough.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Share one connection among calls, with ids | It helps only calls with one answer. Reads, listings and writes are streams, and would need a bound anyway. Older peers would need the old path beside it |
| A hard cap on the connections to a peer | It can deadlock. A program may keep any number of streams open, and each hop of a write holds a connection while it asks for the next |
| Count a stream only until its first answer | First answers are quick, so large reads would all be admitted, each with its pages |
| Open connections at a bounded rate, with no cap | Under a backlog they grow for ever, and gain nothing |
| **128 turns for each node and method, which lapse after a second** | Chosen. Nothing deadlocks, and heartbeats never wait behind data |

## What else it took

- **Handing connections over.** With turns alone, a new call would take the idle connection that the last one had left, while older calls waited for a handshake. So a connection that comes free goes to the oldest waiter, and only four handshakes run at once.
- **Waiting that costs nothing.** The old hang was a fair semaphore that thousands of threads polled. Waiters now sleep until they are served, and the watchdog looks only at the first in line.
- **Time-outs count from the last success.** A line of 100,000 calls takes longer than any time-out, and is sound as long as it moves.
- **Reads have a bound of their own,** over all workers. It comes before their buffers are taken, and before the timer of a second request starts.
- **Retries are paced together.** Each waiting call adds 20 ms to the longest pause, and the first that gets through wakes the rest. One call that searches for all was the review's proposal. But a try can be a session that lasts for hours, so nobody may wait for one.

## Measured

The testers' scripts, in one run each, with cores of their own:

| | |
|---|---|
| 100,000 small reads, on two cores | 48 s and 776 connections all at once. 85 s and 1,717 at 256 at a time, which ran first, on a colder cluster |
| The leader's death under 1,000 calls a second, on one core | No call failed, the longest took 10 s, and the backlog was gone within 15 s |
| 7,500 idle clients | Others' commands took 2 to 5 s |

## Wrong guesses

Turns at first always lapsed. A tester froze a holder under 600 large reads, so that more began each second, until the direct memory was used up. Now a turn lapses only while more work can be borne: while pages are not scarce, or while no call waits for a connection.
Then 1,000 such reads took at most 215 MiB, with a heap of 256, where 32 at a time took 119. `TurnsTest` shows it. The same tester saw a lack of memory end the watchdog's thread, which now goes on; that has no test.

The first test of the reads' memory passed on the old code too. Platform threads started so slowly that few reads were ever in flight. It needed holders that take 300 ms to answer.

## Left

The first five were [bounded later](limits-of-servers-and-writers.md).

- Large writes have no turns. 600 at once used up a heap of 256 MiB, since each takes a page before it waits, and keeps its first 256 KiB.
- A listing that is turned away midway starts again from its first entry, so of 500 long ones at once, many fail.
- Handshakes still come before the owner is known, so thousands of new clients at once displace each other from the lobby.
- `job list` and the metrics still ask the scheduler for one job's report after another.
- A slow reader's listing still holds a page outside any allowance.
- Health is now [weighed away from the log](bugs/outage-verdicts.md). A job now has [one verdict](one-verdict.md) on each worker.
