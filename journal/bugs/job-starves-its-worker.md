# A job could have its worker killed for memory, or take all its processes

**Found by** a model that checked the release.

**How it showed.** By a reading of the code: nothing limited a job's processes, and the kernel kills the largest process, which may be the worker.

**Cause.** Confinement only hid things.

**Fix.** A confined runner and its children have the highest score for the kernel's killer. Under `full`, they may have 4,096 processes and threads together, and 512 more for each slot. At first the limit was fixed, and an independent tester (a model) passed it with 64 slots of 64 idle threads. Control groups would bound memory too, but need a delegation that only some service managers give.

**Test.** `ConfinementTest.aRunnerGoesFirstWhenMemoryRunsOutAndCannotTakeAllProcesses` checks both settings. No machine was driven out of memory or processes.

**Cost and limits.** Code that means harm can lower its score again. Before Linux 5.14, the limit counts all of the account's threads. A job can still slow the machine, and [take its disks' turns](budget-files-damaged.md). It keeps the network, by which it reads its input, and the account's readable files, among which are its programs.
