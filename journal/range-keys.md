# The keys of a block's ranges

**The problem.** A range's key held its end, so each commit deleted the key of the block's last range. Freeing a file then crossed a tombstone for every later commit.
An independent model tester's probe (`rocksdb-range-tombstones.sh`) frees 222 files in a block of 17,000: 8 ms after commits of 1,000 files, and 447 ms after commits of one.

| Option | Verdict |
|---|---|
| One search for all of an entry's ranges in a block | No help when they lie in 222 blocks |
| Key each range by its start | Needs backward scans, and every stored range rewritten |
| A fixed key for the last range | Commits that overtake each other would still leave tombstones |
| **A fixed key for the last 32 ranges** | Chosen: 4 ms and 1 ms. An append reads that key, and opens no iterator |

Earlier ranges keep their keys, so nothing is converted. A state of format 4 gets no such key, since the release before could still open it.
