# Ids that outlive a loss of metadata

## Problem

Group ids and block numbers were counters in the metadata. When a recovery lost changes they went back, and new files got the addresses of
lost ones. A frame's CRC covers its address, so old copies and cached chunks passed. On 12 workers, 24 of 72 reads gave another file's bytes
after `meta recover`, and 28 of 72 after a plain start with three emptied folders. Only a restore skipped ids.

The plain start is the hard case: to the five nodes it looks like any other. So no fix can wait to be told of a loss.

Reading on found the same in two more ids. A job's id is a log index, and workers key map output by it. A scheduler's epoch is Raft's term, and a running
worker refuses a scheduler of a lower epoch than it has seen, so jobs would hang until the terms had caught up.

## Options

These were compared on paper.

| Option | Verdict |
|---|---|
| Skip a random gap at each election | A block's number has 32 bits, and old groups must go on. Gaps that last for years leave about one chance in a million, which is the flaw that restores had |
| Take ids from the clock | A clock that is set back repeats them, and one that jumps ahead spends them. No other guarantee rests on a clock |
| A random salt for each block, in the CRC and beside every address | It binds bytes, but addresses still repeat, and kept shuffles use an address as a file's identity. Every extent, request, cache key and run would grow |
| Skip only after a unanimous election | The leader may die before it logs the skip, and the next one is elected as usual. A path that runs once in years also rots |
| Freeze, as after a restore | The loss can't always be seen |
| **Workers remember the ids, and every leader goes on beyond them** | Chosen. Whoever has stale bytes is a witness to their ids |

## What makes it hold

- **A witness must exist before the bytes count.** The three members sync the era with the block's directory entries, in parallel with the data. All other workers
  learn it from their next heartbeat. An era reaches 256 past the ids in use, so this costs a sync for each 256 new groups, or 256 blocks of the busiest group.
- **Witnesses may all be away.** A block has three, so with fewer than three workers unheard none is missed. Otherwise the leader skips up to 65,536 more at random.
  If it still hits a lost range, the era's 64-bit mark differs, and the worker that comes back refuses to serve. That is the binding of bytes to their history. It is made once for a
  worker and not for each frame, so it also covers caches and kept runs, and no read path changed.
- **Old data has no witness.** Its ids have nine digits at most, so eras start at 1,000,000,000. That leaves a billion: 3.9 million leaders that write, or 30,000 if
  three workers are always away. An era begins with a leader's first block, so elections alone spend none.
- **Old log entries must replay to the same ids,** as the last seconds before an upgrade are only in the log. So the floor rides in the command, and an entry without one counts as before.
  For the same reason a resume still skips its million.
- Indexes and terms get an offset in the state, so pins and fences work as they did. Workers are told of an index at least 100,000 ahead. Only a worker's first report to a leader counts,
  or the leader would chase its own echo.

A wrong guess: the random gap was first added below the start of the eras, where it vanished. `IdsTest` caught five histories with one id.
The first `LostChangesTest` passed without the fix: on four workers every new group meets a stale copy, which refuses the id, and the writer moves on. It now removes those copies.

## What is left

- Job ids have witnesses but no mark, so without a witness they are new only by chance: [the bounds](../docs/storage.md#ids). No counter can do better, since a leader on old folders
  that hears from nobody has just what the lost leader had. A wider random id would end the ids' order, by which pins and lists work.
- A registration doesn't wait for reports, since that would slow every start of a cluster. Its incarnation can repeat, which matters only if two processes have one name.
- A worker that crashes between a block's first bytes and the sync of its era has unacknowledged frames of an era that it doesn't remember.
- A worker whose eras clash loses its older copies too. Deleting only the clashing blocks would save them, but needs every keeper of derived data to do likewise.
