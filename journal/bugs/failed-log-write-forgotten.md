# One failed write left a hidden hole in a node's Raft log

**Found by** an independent model tester (`power`).

**How it showed.** A write to the log failed, and the node exited. Restarted, it caught up and looked well. After the machine's next boot it refused its log, and all that it had acknowledged
went with the folder. With one such failure on each node, no node could start.

**Cause.** Linux keeps the bytes of a failed write in its cache, marks them clean, and reports the error once. The next process read them, synced nothing, and appended behind the hole.
Ratis also takes any damage in its last segment for a torn write, and cuts the log there.

**Fix.**

- A start copies the open segment to a new file and syncs that, so the disk holds what the node has read. A folder from an older release has all its segments copied once.
  Dropping the cached pages would have been only a request to the kernel.
- The file `synced` says how far the log is on disk. It is written before a follower answers or a leader applies, and lowered before a truncation. A log that ends before it is refused, unchanged.
  Telling torn from damaged by the bytes would have been a guess: a zeroed sector looks like either.
- With that mark, `LogCheck` can drop what a failed trim or a crash in a truncation leaves, which used to make the node refuse its folder.
- Ratis's files of the term and of the members have no checksum. The term is raised to the log's at a start, and no vote from before a start is relied on. The members' file is deleted, since the names are given.

RocksDB needed nothing: it names a table in its manifest only after the table's sync, and writes a new manifest at each start. Snapshots arrive in new files, and are verified.

**Tests.** `LogFolderTest`, and `LogAndSnapshotTest.damageToTheLastAcknowledgedEntryIsNoTornWrite`. A failing disk needs root, so the tests destroy the old file's blocks through a hard link.

**Cost.** A commit waits for three syncs in a row, not one: the follower's log, its mark, and the leader's mark. Changes that arrive together share them.
A copy of a folder that was made while the node wrote may be refused as damaged.
