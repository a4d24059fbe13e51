# A job said that empty disks were full

**Found by** an independent tester (a model).

**How it showed.** A job that was somewhat too large lost an attempt, and [paused](stopped-output-fails-job.md). For minutes its status said `The disks are full`, with 377 of 400 MiB free on each.

**Cause.** The status said so from a task's refusal until a task's success.

**Fix.** A paused job says what it waits for. A job says nothing of space while no attempt waits, and one has room to get further than the refused ones. Only the status has changed.

**What failed.** The first version looked only at refused blocks. In the real run, a try during the shortage had also been refused its working folder.

**Tests.** `StoppedOutputTest.aJobThatHasRoomAgainDoesNotSayThatTheDisksAreFull`. `itsRefusedTasksDoNotFillThatRoomAsItReturns` demanded the wrong words, and now demands the right ones.

**Cost.** None.
