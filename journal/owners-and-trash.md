# Owners, totals and the trash

Any analyst's `rm -r /cohort` destroyed the cohort within minutes. The cure had to leave `rm -r` and `mv` one quick log entry at 30 million files.

## Whose tree is it?

Whoever first writes to `/results/x` makes `/results`, and so owns the parent of everybody's output. Chosen on paper:

| Rule for `rm -r` and `mv` of a folder | Verdict |
|---|---|
| Own the folder | The first analyst can destroy all results |
| Own all below it, found by a walk | 30 million links in one entry, or a check that is stale by the time of the removal |
| **Own all below it, by totals in each folder** | Chosen. `du` needs the same totals |

`chown` can't visit the tree either. It marks one link with its log index, and a link inherits that owner if it was there by then. The totals by
owner below the mark are then stale, so a change stores the mark on each folder that it passes on its way down. `OwnersModelTest` checks this
against a plain map.

## Totals for stored data

Counting everything at the first start would stall the log for as long as a walk takes, with a record for every folder in one transaction. Counting
tree by tree has to follow moves. Instead one cursor goes through the links in the order of their keys, 5,000 to an entry, and each folder's record names
its parent. A change counts only behind the cursor, and the pass finds the rest.

A member may replay entries that the others applied with the last release. So an entry without a sender stores no owner and no time, a removal
purges unless the entry says otherwise, and the cursor moves only in entries that the last release could not write.

## What it costs

A throwaway driver applied entries to RocksDB on one thread, with empty files, on a shared 32-core machine at a load average of about 75. One run of each
version, so these only indicate.

| | Every file climbs to the root | Each folder climbs once an entry |
|---|---|---|
| Saving files, folders of 1,500, a second of CPU. Without owners or totals: 330,000 to 540,000 | 204,000 | 240,000 |
| The same, folders of 10, five deep. Without: 267,000 to 327,000 | 150,000 to 164,000 | 219,000 to 255,000 |
| One path of 8,000 new folders | 2,181 ms | 76 ms |
| Counting 32.5 million stored links, without Raft | 27 s | 21 s; p99 of an entry 10 ms |

The first version rested on the guess that climbing in memory costs nothing. On a tree of 30 million files, `chown`, `rm -r`, `restore` and `mv`
each applied in under 10 ms the first time and under 1 ms after that, and `du` read its answer in under 1 ms.

## The trash

It is a hidden folder, so a removal is a move and its totals come free. The leader chooses what expires and logs an ordinary purge.

| When to take its space | Verdict |
|---|---|
| When any worker is full | One stray file on one machine would empty the trash, though writes go on |
| When a write has been refused | Space needs a minute or two to return, and a shuffle or a repair never asks |
| **When most workers are low or writes are refused, and something wants space** | Chosen. A refused writer waits for it |

Low is 16 GiB, which is 80 s of writing at 200 MB/s: about the delete delay. Each round aims at a tenth of the disks, so that a large write does not
need a round for every few blocks. Neither figure was tuned. A hung disk reports no free bytes, which would have passed for a full one, so a
heartbeat now says which it is.

Three workers with ext4 disks of 500 MB and a delete delay of 5 s had 300 MiB in the trash. A `put` of as much again succeeded in 19 s. After a second `rm`,
a third `put` took 53 s, since it had to wait out the first round. A fourth, with nothing left to take, was refused after 56 s.

## When the trash gives way

Roost purges the oldest removals, each whole, when both of these hold:

- Over half of all workers are low, or writes are being refused and no worker has been away for less than `--repair-delay`. A worker is low under
  16 GiB free, or a twentieth of small disks, but always under four blocks. Kept output counts as free. What running jobs use of it counts
  so until writes are refused.
- A write asks for a block, a job is running, a worker is draining, or one is silent while over half are low.

It takes enough to give the low workers a tenth of their disks. A job that is stuck for lack of space gets as much again as it holds, and a tenth of all disks at least,
unless it waits for a worker that is away or cut off. Roost passes over what a running job reads, and logs each path at the leader. The space
takes a minute or two to return. A write or a job that finds none meanwhile waits, also through a change of leader, and fails only when the trash has
nothing left to give. So **on a nearly full cluster a removal may be gone in seconds.**

The trash also gives way to a repair that has no room. Roost purges the oldest removals that lie where the room is needed, and only
as many as it takes. It purges none if they would not be enough, or if the blocks to repair hold only trash. It first waits for the running jobs to end, and then
for a minute and a half, since room may return by itself.

Nothing is taken for space between a recovery and its `roost meta resume`, since none would return.
