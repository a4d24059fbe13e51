# A disk that hung under a reference's copy stopped its whole worker

Found by an independent model tester (`core1`).

**How it showed.** One of two disks hung. It was never given up, the worker stayed `ready`, and no job in the cluster ended.

**Cause.** Staging wrote on virtual threads, each of which keeps its carrier in a file call. With no carrier left no connection ran, nor the restart without the disk. Heartbeats have a thread of their own, and went on.

**Fix.** Staging, its checks, the worker's chores and the restart run on platform threads, and closing the agent waits for its stagings. In case another such call remains, a worker whose virtual threads haven't run for 20 s reports that it hangs.

**Test.** `StagingCacheTest.noVirtualThreadWaitsForTheDisk`. `ThreadTurnsTest` has the rule for the report, on a made-up clock. No test stops a real worker's virtual threads.

**Cost.** A thread for each chunk of a reference, and for each attempt's end.
