# A leader whose log file hung never stepped down

**Found by** an independent model tester (`history`).

**How it showed.** The leader's disk hung, with its folder and its `--log-dir`. Every write failed for as long as that lasted, and `status` exited 0.

**Cause.** The leader logged a warning before it stepped down, and the log's file handler blocked. Its heartbeats went on, so nobody stood. Any thread of any node could block in the same way.

**Fix.** Every node's log is written by a thread of its own (`BackgroundHandler`), from a bounded queue. A metadata node that exits waits a second for its message, which now goes to stderr too.
Ratis's queue of log writes was no larger than the proposals in flight, and a full one holds the lock that stepping down needs, so it is now four times as large. That was read, and not staged.

**What the fix broke.** A burst lost records on a sound disk, and the old cases of `LogOptionsTest` were moved behind the queue. A model that checked the changed tests put them back, and most of 65 large
records went missing. A full queue now makes its callers wait, unless the write under way has taken 5 s.

**Test.** `LogOptionsTest`.

**Cost.** `kill -9` can lose the last moment's records. Beyond 8 million waiting characters, a slow log slows those who log, and a hung one drops records and counts them.
