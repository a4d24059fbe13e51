# `status` and `fsck` passed a cluster that was not well

**Found by** models that tested or read the operator's commands.

| How it showed | Cause | Fix |
|---|---|---|
| `status` exited 0 with a lost disk | The disk was only a remark | It exits 1, unless the worker is drained |
| `status` called a worker ready that refused all connections | A report proves only that a worker can call out | It knocks at each worker, as `can-stop` does, and calls such a one `cut off` |
| `fsck` was healthy with all three copies in one rack, though a second was live | It counted only machines | It counts those blocks as `in_one_rack`, and exits 1. The rule for a second rack is that of closes |

**Left as it is.** `fsck` still exits 0 once a lost disk's blocks have three copies again. The manual's procedures wait for that answer before the next disk or worker is touched, and a disk may never be replaced.

**Tests.** `LostDiskTest`, the command's `SickWorkersTest`, and `RepairTest.blocksInOneRackAreCountedWhileAnotherIsLive`.

**Cost.** `status` opens a connection to each worker, and waits up to 3 s for one that has just been paused.
