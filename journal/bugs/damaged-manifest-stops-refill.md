# One bit in the leader's MANIFEST kept every emptied node from catching up

Found by an independent model tester (`core6`).

**How it showed.** The leader sent a snapshot every 80 ms, each was refused as damaged, and `status` pointed at the sound node.

**Cause.** A checkpoint copies RocksDB's MANIFEST, which a running database never reads. After a refusal the leader verified only its tables.

**Fix.** The leader opens each checkpoint, read-only, before it sends it, and stops if it can't. The first form did that only after a refusal. But damage to
a record's length passes for a torn end, and gives an older state that nobody refuses. So the copy must also reach the database's sequence number.

**Test.** `SickMemberTest.aLeaderWhoseSnapshotIsDamagedStops`, whose damage lands on a length only by chance. **Cost.** One read-only open for each snapshot, not timed.
