# The namespace: pins, reaping and walks

All rates here are indicative. They come from throwaway drivers on a shared 32-core machine whose load average was 20 to 90, with
RocksDB's files in the page cache. "CPU" means the time of the one thread named.

## Pinning a job's input

A job must see its input as it was at submission, after `mv`, `rm -r` and a failover. Chosen on paper:

| Option | Verdict |
|---|---|
| Copy the file list into the job | 30 million extents through the log for each job |
| Every version in one table | Each look-up becomes a seek, where a point read can use Bloom filters |
| **Live links in one table, departed ones in another** | Chosen. A pinned walk merges the two, and skips the second if nothing has gone since the pin |

The reaper frees a departed link only when no running job is older than its departure. A finer rule is tempting, since a link
that came after every pin looks invisible to them. It is wrong: an old file can be moved into a new folder, which is then removed,
while a job still reaches the file by its old name. Under that plain rule a night-long job held back the space of
everything removed during it. So each running job now also lists its input's and references' paths, and a removal that is neither at,
above nor below any of them skips history. The moved file defeats that rule too, so a move from such a path makes the job pin
everything again. Following the moved paths was not built: it is exact, but the list would grow with each move.
`NamespaceModelTest` checks random histories against a map of paths.

`mv` can make a path longer than the limit. Refusing that needs a walk of the tree, or each folder's depth kept up to date at every
create. Neither was built. The limit now applies to new entries only, so a buried one can still be read, moved out or removed.

## Live ranges: one value for a block, then one key for a range

The first version kept a block's live ranges in one value, on the guess that a block has about one. That holds only if files are
freed in the order in which they were written. The reaper goes in name order, so with random names every block breaks into
thousands of ranges, and each log entry parsed and rewrote all of them for every block that it touched. It showed as a test load
whose `rm -r` had not been reaped when its time ran out.

Three million files with random names, 10,000 to a block, reaped for 40 s (CPU of the applying thread):

| | Files a second | An entry: median | p99 |
|---|---|---|---|
| One value for a block | 27,000 | 69 ms | 152 ms |
| One key for a range, with searches charged to the entry's budget | 27,000 | 8 ms | 12 ms |

It did not get faster, as had been expected: a seek costs about what the rewriting did. It stopped stalling others, and an entry's
cost no longer grows with fragmentation. At one million files the first version's worst entry was still under 100 ms, and a
comparison there showed no gain. Files named in the order of writing reap at 500,000 to 600,000 a second either way.

## Saving files

Entries of 2,000 files, CPU of the applying thread, RocksDB's write included:

| Names | Files a second |
|---|---|
| One folder, in order | 220,000 to 270,000 |
| Folders of 10, five deep | 175,000 to 200,000 |
| One folder, random | 80,000; 122,000 once the memtable had a Bloom filter |

Each file costs one read of an absent key, which is what the filter spares.

## Walking

One thread reads 1.2 to 1.9 million files a second from a large folder, and a bare cursor 1.4 to 3.1 million, so the iterator is
most of it. Two ways to use more threads were built, on two million files:

| | Folders of 1,500 | One folder |
|---|---|---|
| One thread | 1.2 to 1.8 M/s | 1.3 to 2.4 M/s |
| The caller steps over keys to mark out stretches, and others read them | 1.6 to 2.2 M/s | 1.5 to 2.3 M/s |
| **Others read the rest of any large folder, a stretch at a time** | 2.4 to 3.8 M/s | 1.1 to 1.2 M/s |

The first rested on a wrong guess, that stepping is several times cheaper than reading. It also left that cost on the planner's
thread. With the second, the caller spends 0.05 to 0.17 µs of CPU on a file, and plans while others read. An earlier run of it,
at a load average of 95, gave 0.9 to 1.4 and 0.6 to 0.9 M/s, against 0.8 to 1.1 for one thread: it needs idle cores.

That left one huge folder to one thread at a time, and folders of 10 files to the caller alone, at about 0.55 M/s. Both were replaced by
[spans of names](planning.md).

## Replies

Each client's command is remembered with its reply, refusals included. Without refusals, a late copy of an `rm` that had been
answered "not found" could remove a file made since. Expiry follows the stamps in the log, but one entry counts for a second at
most, so a clock that is set forward or back costs nothing. The queue is read by number and not by a scan, which would cross the
tombstones of everything that has expired.
