# An unrelated job kept purged bytes

**Found by** an independent model tester (`operator/purge-held-by-other-job.py`).

**How it showed.** A file was purged while a short job read it. Its bytes stayed for as long as any older job ran.

**Cause.** Purged entries waited in one queue, for the oldest running job.

**Fix.** A purged entry names the jobs that may read it, and is freed when the last has ended.

**Test.** `PurgeTest.onlyTheJobsThatMayReadAPurgedFileHoldItsBytes`. **Cost.** One more table, in format 4.
