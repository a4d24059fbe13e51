# A job could crash or stall its worker through the budget files

**Found by** the project's own review, and [left open](runners-wrote-in-each-others-folders.md) at first.

**How it showed.** A streamed command found the files writable. In `ThrottleTest`, four of five patterns in them stopped the next read for good. A process that touches a mapped page past a file's end gets SIGBUS.

**Causes.** Runners opened the files by name, so their jobs could too. Every number in them was trusted, the limits for tests included.

**Fix.** The disks' file is a `memfd`, which has no name and is sealed against shrinking. A runner inherits it and the uplink's as descriptors, and closes them once they are mapped. It gets the limits in its settings.
A time or speed that no request could have left is ignored or reset. The worker never closes the `memfd`: a runner that starts late could otherwise be handed whatever file has its number by then.

**Left.** A jar runs in the process that has the memory mapped, so it can keep taking turns out of order. Only a call to the worker for each turn would stop that. With a test's throttles on, it can book any time.
Under `worker.confine=files`, other racks' uplink files on the machine are open to a job, like other workers' blocks.

**Tests.** `ThrottleTest.noNumberInTheSharedMemoryHoldsAnybodyUp` and `thatMemoryCannotBeCutShort`; `SecurityTest.aJobCannotWriteToTheDisksBudget`.
`DiskTurnsTest.aProcessThatAlwaysJumpsTheQueueKeepsNobodyOutForLong` is marked as a known bug.

**Cost.** A runner links its first native call before it attaches, which takes about a tenth of a second. A lease lasts 21 s at most. `RunnerConfig` has three more fields.
