# `drain`, `upgrade finish` and `can-stop` counted on workers that were not there

**Found by** models that read the code or tested the upgrade.

| How it showed | Cause | Fix |
|---|---|---|
| With four workers, one of them dead, a drain of another was accepted. That leaves two to write to | The log counts the machines that stay, and doesn't know who is dead | The leader first counts them without the silent ones. Draining a dead worker, or repeating a drain, passes as before |
| `upgrade finish` exited 0 while a worker was dead, though the manual says that it waits | It went by what the worker had last registered. The worker may have been taken back since | It waits for fresh reports. A silent worker's version is unknown, as a silent metadata node's is |
| `can-stop` let a holder stop together with the worker that was copying its group | It looked only at holders. A swap just afterwards would leave one running copy | The joiner counts as a holder, unless it relieves the one that stops |

My first form of the first fix still counted a hung worker, which an independent tester (a model) showed. `DrainTest.norIsAHungOne` covers that.

**Tests.** `RollingUpgradeTest`, and in `DrainTest`, `aDeadWorkerIsNotAmongTheThreeThatMustStay` and `aHolderMayNotStopWithAWorkerThatIsAboutToReplaceAnother`.

**Cost.** `upgrade finish` takes up to a second longer. A drain still counts a worker for the few seconds until it is silent. `drain --undo` mends that.
