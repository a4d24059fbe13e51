# Blocks as self-checking frames, lent to one writer at a time

## Problem

Small files have to lie side by side in large blocks, with checksums from writer to reader, and their space has to come back
without changing any address. These choices were made on paper, before any code; none was measured against its alternative.

## Where checksums live

| Option | Why not |
|---|---|
| A side file with a checksum for each fixed chunk, as in HDFS | Two syncs at each close and a second seek at each read. Files share chunks, so a writer can't compute the sum of a chunk that it only partly fills, and the partly filled last chunk is behind several HDFS corruption bugs |
| Checksums in the metadata | One for each file can't check a split. One for each 64 KiB is 25 GB at 400 TB |
| **A length and a CRC in front of every 64 KiB of each extent** | Chosen. It costs 0.012% of the space, and a copy to strip the headers, which a parser on heap arrays needs anyway |

The CRC also covers the block id and the offset. A block is never appended to after a failure, so an address only ever has one
content. So a frame that passes is right, whichever disk, cache or restored backup it came from, and a worker with an old folder
can be slow or lack bytes, but can't be wrong.

## Sharing an open block

The first design had a worker interleave all its clients' appends in one block, and sync them in groups. But a large file
written beside others would then break into hundreds of extents, and one client's failure would be everyone's. Instead a writer
borrows an open block for a session and gives it back. Bulk loads batch many files per sync themselves. Single closes each pay
their own sync, which the file system's journal groups anyway.

## Live ranges instead of a committed length

Sealing at the highest committed offset fails with lent blocks: the second borrower may commit before the first, and an
abandoned write leaves a gap below the mark. So the metadata keeps each block's set of live ranges. Commits add, reaping removes,
and neighbours merge, so a typical block has one range. That set is also all that repair, the scrubber and space return need.
Space returns by punching holes, which needs no free space and has no half-done state, unlike copying compaction.

A commit into a sealed block is refused. A writer from a pipe can't read its input again, so it reads its own frames back
from the holders, which delete only after a delay, and writes them elsewhere.

The block id holds its group, so planning goes from a file to its machines with a shift instead of a look-up.
