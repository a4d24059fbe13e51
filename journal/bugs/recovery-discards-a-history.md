# A node that returned after a recovery discarded its changes

**Found by** a model that checked the release (L8).

**How it showed.** `meta recover` went on from old folders. The only node with the later, acknowledged changes then came back, took the leader's snapshot and deleted its own state.

**Cause.** The operator's order counted as giving those changes up, though a service that restarts by itself leaves no time to copy its folder.

**Fix.** The node first keeps its state and log as a whole member's folder in `set-aside/`, and logs where. The operator can switch to that history. The two can't be merged, since both may have used one name.

**Test.** `OperatorTest.aMemberThatWasAheadOfARecoverySetsItsHistoryAside` starts a group from that folder, and finds every write.

**Cost and limits.** The folder takes as much room as the metadata, and keeps names that are purged later, until the operator deletes it. `roost status` doesn't show it. `meta resume` still frees the bytes of its files.
