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
