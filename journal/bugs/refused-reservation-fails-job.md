# A high job's refused `fallocate` failed it beside a low job

**Found by** an independent tester (a model), as a lead.

**How it showed.** A low job held 440 MiB of the only large disk, of 500 MiB. A high job's task asked for 300 MiB in one piece. That job failed in 6 s, and the low one kept its space.

**Cause.** No disk ran low, so nothing confirmed the task's word, and it used up its tries.

**Fix.** Before such refusals begin to cost tries, jobs of lower priority give way if they hold over a quarter as much as some worker has left. The task then gets four more free tries, which take about 12 s. The same high job now succeeded in 6 s, and the low one after it.

**Test.** `ReservationsTest`.

**Left.** It doesn't ask the trash.

**Cost.** Such a false word can make lower jobs start over.

**Several small jobs.** An independent tester (a model) found that five low jobs kept their room, since each was judged alone. Their bytes on a worker are now summed, and all that hold any there give way. See `ReservationsTest.soDoSeveralThatHoldMuchOnlyTogether`.

**Jobs of no lower priority.** The task now waits for those that hold as much, by further free tries. A task whose full disk is not the worker's says the same, so only the jobs that were there at first are waited for, and none that is stuck or waits for this one.
Such a false word now fails its job only once they have freed their room. The expected failure for this became `itWaitsForTheRoomOfAJobOfNoLowerPriorityAndFailsIfThatDoesNotHelp`. It was not tried on a real cluster.
