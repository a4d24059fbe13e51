# A job met what an earlier one had left in its runner

**Found by** an independent model tester (`runners7`). The unreadable `/tmp` was a lead of another (`operator6`).

**How it showed.** Each job ran `touch /dev/shm/readyN`, and each later job of that analyst saw all the markers.

**Cause.** [The look between two jobs](ended-jobs-temporary-files.md) compared the free bytes of `/dev/shm`, and an empty file takes none. It was made from outside, and also missed
changed permissions, names that begin with `hsperfdata_`, a `/tmp` in memory and processes that had escaped their task. System V objects were the machine's, and outlived even the runner.

**Fix.** Under `worker.confine=full` a runner has an IPC namespace. It notes its processes, System V objects, message queues and temporary files before its first task, and compares whenever it is idle.
Its verdict names the number of runs that it covers, so a late one can't pass for a new one.

**Left.** POSIX message queues are seen only where the machine has `/dev/mqueue`. Elsewhere they still go with the runner.

**Tests.** `SecurityTest.noLaterJobMeetsWhatATaskLeaves` and `InspectorTest`.

**Cost.** A job no longer reaches the machine's System V objects. `RunnerConfig` and `WorkerEvent` have a field more, which pass only between a worker and its runners.
