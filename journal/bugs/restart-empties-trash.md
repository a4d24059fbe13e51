# A restart of the cluster purged the trash, with room to spare

Found by an independent model tester (`core6`).

**How it showed.** On disks that kept output had filled, a stop and start by the manual, with a job running, purged a removal before its day was over.

**Cause.** A worker measured its free space before it had loaded its kept shuffles, so its first second of reports didn't count them as free.
After a full start, all workers are in that second together.

**Fix.** It measures just before its first report.

**Test.** `FirstReportTest`. **Cost.** None.
