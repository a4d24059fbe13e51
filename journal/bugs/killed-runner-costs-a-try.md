# Four kills by the kernel failed a sound job

The journal [admitted it](waits-without-a-way-out.md): a task that was alone in its runner lost a try when that was killed or stopped, and never left its input's holders.

**Cause.** The worker put every such death down to the task, since one that exhausts the machine must not run for ever.

**Fix.** The worker tells a signal from an exit, and knows whether its tasks were within `--memory` at the last look. If so, the scheduler pauses, lets the task go to any worker, and charges no try, twelve times.

**Why not without limit.** A task can take a machine's memory between two looks, or kill itself, and neither can be told from a machine's fault. So 16 kills of one task, on as many machines as there are, still fail its job.

The other admitted case was none: a wait in `shared` is already excused, as `AttemptTest.waitingForAnothersSharedValueIsNotStallingButBuildingItCanBe` shows.

**Tests.** `SupervisorTest.aKillIsPutDownToTheMachineUnlessTheTaskTookTooMuch` and `JobCourseTest.aTaskWhoseRunnersAreKilledLeavesItsHoldersAndFailsOnlyIfThatNeverEnds`.

On a real cluster, `82908b40` failed a job at the fourth SIGKILL of its runner. With the fix it succeeded after six.

**Cost.** A task that kills itself runs 16 times instead of four, with about 40 s of pauses.
