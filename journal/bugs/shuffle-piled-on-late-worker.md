# A shuffle still piled on a worker that came late

**Found by** an independent model tester (`jobs11`), in [an earlier fix](restart-fails-large-shuffle.md). **Partly open.**

**How it showed.** A shuffle needed 330 MB on each of four 400 MB workers. It failed for space, with disks half empty, if one was away when the job was submitted, during a change of leader, or while most maps ran.

**Causes.** Only a worker that had lost partitions under the same leader caused a new deal. And the deal took all that a full home held for room, although over half of it was logs, which stay.

**A first attempt** mended those two, and the tester's script still failed. One home had taken all partitions before the worker returned, and so got none in the only deal. The disks' reserves also counted as room.
The second attempt failed as the worker returned, probably because one more refusal of a map was added to those from before.

**Fix.** Any worker that joins the job allows three deals, by the room beside logs and reserves. The second and third happen only if that room would hold what has been shuffled. The job's time starts again at a join. A job that no worker joins is treated as before.

**Open.** A deal takes all partitions for equal, and knows nothing of the logs of maps yet to run. After the last, a full home again hands on all its partitions.
The cure would be to move only the excess, but a home frees a run only once all its partitions are elsewhere. The tester's case with a cut of 30 s (`--cut`) was not traced or rerun.

**Tests.** `JoiningWorkerTest`. Its `thePartitionsAreUneven` is a known bug.

**Cost.** After a join, a job that fills a home may pull its shuffle three more times, so one that can't fit may fail later.
