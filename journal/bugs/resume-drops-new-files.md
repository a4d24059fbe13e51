# `meta resume --anyway` freed files that were saved while it ran

**Found by** an independent model tester (`meta4`: `resume-drops-new-files`).

**How it showed.** A recovery lost the drain of a group's holders. A `put` landed on them after `resume` had found them empty. The group moved away, and they deleted the new files' only copies.

**Cause.** The [earlier fix](resume-frees-moved-files.md) let a worker go if its inventory was empty. But writes go on after a recovery, so an inventory is older than the log.

**Fix.** Unless the cluster is frozen, each worker that a resume takes a group from becomes a standby, whatever its inventory said.

**Test.** `RelocationTest.soDoHoldersThatWereEmptyWhenAskedSinceWritesGoOn`.

**Cost.** Such a group takes no new blocks until its holders have been checked.
