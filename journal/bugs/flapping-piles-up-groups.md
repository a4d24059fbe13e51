# A worker that kept restarting made groups without end

**Found by** a model that checked the changed tests, when it restored `PlacementTest.repeatedOutagesDoNotPileUpGroups`.

**How it showed.** From its fifth quick outage on, each return of one worker added eight placement groups: 112 became 321 in 30 outages. Each group costs the leader memory, and each job a map.

**Cause.** [The fix for restart loops](crash-loop-stops-repair.md) replaces an unsteady worker's copies even while it is there, but let it head new blocks. Repair moved its groups away, and it formed new ones.
The test had shown this, and was given time in service between the outages.

**Fix.** The leader refuses an unsteady worker a new block while any steady one could head it. Clients learn who is unsteady, and start their writes elsewhere.

**Rejected.** One group for such a head, not eight, would have met the old test, and only slowed the growth.

**Tests.** That one, `PlacementTest.workersThatComeAndGoTakeAWriteThatNeedsThem`, and `WriteTest.aWriteFindsTheOnlyWorkerThatIsSteady`.

**Cost.** A client on such a worker asks twice for each block, and keeps no first copy there. If a second rack has only unsteady workers, groups still need them, and can still pile up.
