# On shared machines, a roll ended another's maintenance, and could not go back

**Found by** an independent tester (a model), with `roll-ends-anothers-maintenance` and `way-back-stops-on-shared-machines`, and in leads.

| How it showed | Cause | Fix |
|---|---|---|
| The roll started a worker that somebody had stopped, and ended its maintenance | It looked for absent workers only on machines without a metadata node | It looks at every machine |
| By reading, it would also end a maintenance that began during its wave | An order had no author | A roll's orders carry its random number, and the leader lets them touch only its own |
| The way back stopped at `does not serve method 14` | Shared machines went first, so the old leader came early, and it makes no plan | They go last if only their workers are named. Without a plan, machines go one by one |
| Under that leader, a worker passed for restarted at once | It tells no incarnations | The roll also waits for the worker's port to close and open again |
| A drained and stopped worker was started with its machine | Only whole machines were left out | The worker is left out |

**Tests.** `RollTest`, and `MaintenanceTest.oneMetadataNodeMayStopAndARollLeavesOthersMaintenanceAlone` in `system-tests`.

**Cost and limits.** A machine whose worker is dead is passed over with its metadata node. Each worker of a wave gets ten knocks a second until it has restarted. Before format 8, a new leader doesn't know who began a maintenance.
