# A metadata node with a damaged table stayed ready

**Found by** an independent model tester (`history`).

**How it showed.** One bit changed in one node's RocksDB table. `ls` and `cat` failed through that node, and jobs failed if it led, though four nodes were sound.

**Cause.** A failed read was thrown to the reader, and became an internal error that no client retries. Only a failure while applying stopped the node.

**Fix.** A failed read stops the node before the reader hears of it, so callers lose their connection and go to another. Damage leaves a mark, and the next start then verifies the whole database;
otherwise the node would come back every few seconds and count as a sound copy. A leader whose snapshot is rejected verifies its own database, and stops if the damage is there.

**Tests.** `SickMemberTest`: `aMemberStopsWhenAReadMeetsDamageAndDoesNotStartAgain` and `aLeaderWhoseSnapshotIsDamagedStops`.

**Cost.** None. Damage that nothing reads is still found only by a compaction or a snapshot.
