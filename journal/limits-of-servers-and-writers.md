# Limits of servers and writers

[Bounded calls](bounded-calls.md) left three things without a bound: streams, listings and new connections. They share a difficulty. Their owner decides how long they last, so whoever waits for one can wait for ever.
Only the chosen options were built. The others were weighed on paper.

## Streams

| Option | Verdict |
|---|---|
| A turn for each open stream | One thread that writes to many streams in turn deadlocks |
| Turns that lapse | They bound nothing, since an idle stream keeps its pages |
| A waiter syncs the stream that has been idle longest | Writing in turn always evicts the next one needed. One thread's interrupt would fail another's stream |
| Spool to a local file | It puts genotypes on a disk that nobody chose |
| End the session at each pause | Each 64 KiB would be an extent, for good |
| **Borrow a page for the length of a call, and keep the session** | Chosen. The protocol already had a sync on request, so extents stay whole. Nothing changes until memory is short |

## Listings

| Option | Verdict |
|---|---|
| Admit a number of long listings | A program that nests listings deadlocks, and slow readers shut others out |
| Resume from the last name | The whole would no longer be one snapshot |
| **Never wait for memory, and make the page small** | Chosen. Connections bound the small pages, and small pages also make the line move faster |

## New connections

Nobody is known before the handshake. Addresses don't tell a node from its tasks, and a second port would change every firewall. So a caller states its rank in a spare bit of its greeting.
A stranger can lie, and then competes with nodes, as everyone did before. The crowds that we have met were honest.

## Measured

One run each, with five metadata nodes, the workers and the clients all on four cores.

| | |
|---|---|
| 600 streams of 3 MB at once, with a heap of 256 MiB | All were saved and read back in 36 s |
| 500 listings of 200,000 files at once | All ended, in 204 s. Another analyst's longest `put` took 2.4 s |
| 2,500 slow listings | The node's heap held 585 MB. None failed in 73 s |
| 1,000 follow-ups, with two of the cores for the metadata nodes | Once all were submitted, the metrics took 0.8 to 1.3 s, `status` 2.2 s and `job list` 3.3 to 4.2 s. The first scrape, amid the submissions, took 6.3 s |

**A wrong guess.** I expected the pages to be most of those 585 MB. But each short write that waited for its reader held a TLS buffer of five records. With one record, 2,255 such listings held 210 MB more than idle nodes do.

## Left

- None of those 1,000 follow-ups ended in the first 90 s, on four workers that shared a core.
- A path that takes connections and returns nothing still costs 30 s. A ping's answer could say that its node has greeted everyone, in the field that tells of a crowd, so no second layout is needed.
  But a caller whose own threads are starved would then cut off a sound node after 4 s, not 28. That needs a test at scale, and was not built.
