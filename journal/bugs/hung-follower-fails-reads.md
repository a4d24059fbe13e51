# One metadata node's hung disk made reads fail

**Found by** an independent tester (a model). Our fix that keeps a node's last reads for the audit trail had caused it.

**How it showed.** With one follower's disk frozen, a `cat` took 31 s, and the next ones exited 5 with `The audit trail has fallen behind`.

**Cause.** Each read wrote its entry to a file, under a lock that all reads need. I had thought that a write without a sync waits for no disk.

**Fix.** A thread of its own writes the files. A read waits half a second for it at most, and not at all while an earlier write is overdue. The entry reaches the log from memory anyway.

**Test.** `UnloggedReadsTest`.

**Cost.** Two changes of thread for each recorded read. A node that dies while its disk hangs loses its last second of reads, as with its power.
