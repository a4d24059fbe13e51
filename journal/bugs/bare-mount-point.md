# Blocks landed on a bare mount point once their worker was forgotten

Found by an independent model tester (`operator`).

**How it showed.** A worker's only disk was not mounted. It was refused and restarted for 30 repair delays, and then accepted.

**Cause.** The check goes by the worker's record, which was deleted when it was forgotten.

**Fix.** A forgotten worker's mount points stay. The order to forget says so itself, so that entries from before the upgrade apply as they did.

**Test.** `MountPointsTest`.

**Cost.** One small record for each name that was ever forgotten, if it had a disk of its own.
