# A worker in a restart loop kept an oversized job alive

**Found by** an independent model tester (`jobs11`), as a lead from reading. A test then showed it.

**How it showed.** While a worker restarted every 20 s, or its link came and went, a job that could never fit did not fail, and kept the disks full for everyone.

**Cause.** Each return started the job's time again, and each new cut began a new wait of two minutes.

**A first idea** was to give each worker one fresh start. But a worker that crashes a few times in a minute and then recovers would have failed a job that fits.

**Fix.** `Comebacks` counts each worker's returns that follow a refusal, until the job has more tasks done than ever. At a fourth, five minutes or more after the first, the job stops waiting for workers. A rolling restart counts once for each.

**Test.** `AbsentRoomTest.aWorkerThatKeepsComingAndGoingDoesNotKeepAnOversizedJobAlive`, and the two after it.

**Cost.** A job that fits only with a worker that keeps coming and going can fail for space.
