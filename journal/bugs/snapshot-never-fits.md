# A metadata node without room for a snapshot was sent one for ever

**Found by** an independent model tester (`core9`, `snapshot-never-fits`).

**How it showed.** The node stayed `catching up`, and the leader sent it 4 GiB a minute in over 200 tries. The manual says that a failed write makes a node exit.

**Cause.** A failure in `SnapshotReceiver` ended only the call, and `Replicator` tried again after 50 ms.

**Fix.** A failed write of a snapshot stops the node, as does a lack of space when its database is opened. A broken link or a damaged snapshot ends only the call.
A new transfer first ends the one before, or what a cut link had left could take its room and stop the node.
Whatever the cause, the leader's pause between snapshots doubles from 0.5 to 30 s, until its log serves that node again.

**Tests.** `LogAndSnapshotTest.aMemberThatCannotStoreASnapshotStopsAndIsNotFlooded`, and `aSnapshotThatIsCutOffStopsNobody` as a guard.

**Cost.** A node that has failed several times may wait 30 s for its next snapshot.
