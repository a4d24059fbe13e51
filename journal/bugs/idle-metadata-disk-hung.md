# An idle metadata node with a hung disk counted as ready

Found by an independent model tester (`operator3`: `idle-hung-meta-is-ready`).

**How it showed.** A follower's file system was frozen while nothing changed. `can-stop` let another node go, and one more failure left no leader.

**Cause.** A node's status went by its lag, and with no new entries it had none.

**Fix.** `DiskPulse` changes a folder's time and syncs it every 5 s. While that fails, or has taken 20 s, the node reports that it has not caught up, and why. Elections don't go by it.

**Tests.** `DiskPulseTest`; `SickMemberTest.anIdleMemberWhoseDiskTakesNoWriteDoesNotCount`.

**Cost.** One sync every 5 s. As with a worker, a hang takes up to 25 s to show.
