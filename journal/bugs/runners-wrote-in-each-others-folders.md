# Runners could write in each other's folders

**Found by** reading docs/security.md, which admitted it.

**How it showed.** In `SecurityTest`, a streamed command found `scratch/tasks` writable. That held all jobs' working folders, a scan's temporary panels among them, and every runner's jar.

**Cause.** A runner is confined before it knows its jobs, and the folders were laid out by job. So it was given them all.

**Fix.** They are laid out by runner. `scratch/tasks` is covered, and only the runner's own folder shows through. The runner removes a job's part, and the worker
removes the rest once the runner is gone. Before, the worker deleted in a tree where a live task could have swapped a folder for a link.
A runner for an analyst's code also gets its own `/tmp`, `/var/tmp` and `/dev/shm`. That of scans and imports keeps the machine's, where an import's source may lie.

A full disk may refuse the folder. The runner then writes into the cover, which holds 64 KiB, so its tasks meet a full disk as before. Once the folder can be made, the runner is replaced.

**Left open at first,** and [fixed later](budget-files-damaged.md): the budget files. Each disk's queue is a few words of shared memory, which the worker and all runners change for every request.

| Tried on paper | Why not |
|---|---|
| Read-only for analysts' runners | They could take no turn |
| A copy for each runner | Their reads would pass no queue, and the promised shares of repair and jobs would not hold |
| A call to the worker for each turn | It would close the gap, and is a new design of the queue on every read's path |

The files hold only times and counts, so damage costs time or the worker's process, and no result. A job can do as much by filling the memory.

**Tests.** `SecurityTest.aJobReachesNoOtherRunnersFolder`, `aJobsTemporaryFoldersAreItsRunnersOwnAndGoWithIt` and `whateverATaskLeavesBesideItsFolderGoesWithTheJob`; `RunnerProcessesTest`, `RunnerPoolTest`.

**Cost.** A few more mounts at a runner's start. A job no longer sees the machine's temporary folders.
