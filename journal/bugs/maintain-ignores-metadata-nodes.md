# `maintain` let three metadata nodes stop

**Found by** an independent tester (a model), with `maintain-lets-three-metadata-nodes-stop`.

**How it showed.** It said "may stop now, for 90 min" of three in turn. Stopping them ended the service.

**Cause.** Only workers were reserved. A metadata node counted as away once it was down.

**Fix.** An order names metadata nodes too, and the leader grants one at a time (`Holds`). `can-stop` counts it. From format 8 it is logged, and ends by the leader's clock, so it needs no entry for its end.
If a named node shares its machine, the answer says which nodes must stay up. Reserving those too was rejected: ten hours of work on a worker's disk would stop the roll of all metadata nodes.

**Test.** `MaintenanceTest.oneMetadataNodeMayStopAndARollLeavesOthersMaintenanceAlone`, in `system-tests`.

**Cost and limits.** A script must `--end` one metadata node's maintenance before it asks for the next. Before format 8, a change of leader forgets it. An older leader can't keep it, and the command says so.
