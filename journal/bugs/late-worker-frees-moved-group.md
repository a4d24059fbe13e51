# A worker that missed `meta resume --anyway` deleted the only copies of saved files

**Found by** the project's own review; it was a known issue.

**How it showed.** A group moved to three other workers after the backup. Those were down during the resume. When they started, they deleted the group, though the metadata named its files and no holder had them.

**Cause.** A worker outside a group called all of its copy garbage, whatever state the group was in.

**Fix.** A manifest marks each block that no live worker of the group serves. A worker outside keeps the live ranges of those, and reports them. If the cluster has been resumed before, and the group's own workers lack such a block or have been away for the repair delay, the leader holds deletion again. The next `resume` makes the worker a holder or a standby.

`resume` also counts a worker that fails to answer as absent. Before, that ended the command even with `--anyway`.

**Rejected.** Making every silent worker a standby of every group: no group would take blocks, and a worker that joined in the lost stretch is unknown.

**Test.** `BackupTest.workersThatMissTheResumeKeepTheOnlyCopiesOfAGroupThatMovedToThem`, `GroupStateTest.outsideItsGroupAWorkerKeepsABlockUntilOneInsideServesIt`.

**Cost.** A former holder that asks while the holders have yet to report frees its copy up to 20 s later. In a cluster that was once resumed, an old copy of a block that goes missing also asks for a resume, which saves the block.
