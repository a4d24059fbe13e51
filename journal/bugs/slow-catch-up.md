# Two emptied metadata nodes took minutes to catch up

**Found by** an independent checker (a model), once: 7,600 entries took 110 s on a busy machine. A developer (a model) met it again in `power-cut-after-commit` with `--all-clients`, on nine cores that builds shared. There 12,900 entries took 130 s, and the fault failed its limit of two minutes.

**Cause.** The machine. In a further run on nine shared cores, both emptied nodes' threads were dumped every two seconds. In all twelve dumps that were read, the thread that applies the log was runnable, in ordinary and varied code. It got 3 to 6% of a core.

**Wrong guesses.** Both nodes had ended within 1.2 s of each other, which pointed at the leader, or at Ratis reading a segment again for each entry. RocksDB's tombstones were another guess. No dump showed any of these.

**At first there was no fix,** since nothing waits or repeats work. It showed again at the end of a run on saturated cores, which failed its two minutes.

**Fix.** An emptied node replayed the log only because that had never been trimmed. If the log has 2,000 entries, the leader now sends the state, as it does later in a cluster's life. If that fails, the log serves.
A node that has a part of the log still applies the rest, and needs a core for that.

**Test.** `LogAndSnapshotTest.anEmptiedMemberLoadsTheStateInPlaceOfReplayingALongLog`.

**Cost.** A checkpoint on the leader.
