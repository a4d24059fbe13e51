# Kills on one machine could fail a job

The manual admitted it: 16 signals to one task's runners failed its job, [wherever they came](killed-runner-costs-a-try.md).

**Cause.** A task avoided the worker, and not its machine. It also returns there once it has failed everywhere else, for whatever reason. So one machine's kernel could deliver all 16.

**Fix.** The task avoids all of that machine's workers, and a machine counts six times at most. It takes three machines to fail the job, which a task that kills itself soon visits.

**Test.** `JobCourseTest.killsOnTwoMachinesNeverFailAJob`. It was not tried on a real cluster.

**My first version** retried a task that kills itself for as long as only two machines took work, as a reader saw. Signals now also cost tries once every machine in service has had its six. `aTaskThatKillsItselfFailsItsJobAlsoWhileOnlyTwoMachinesTakeWork` failed before.
