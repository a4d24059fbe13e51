# Runners' own temporary folders broke three things

**Found by** an independent model tester (`runners4`), on the change that gave analysts' code its own `/tmp`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `sort /tmp/x >/var/tmp/x` emptied its own input, and the job succeeded | Both were one folder | Each has its own | `SecurityTest.aJobsTemporaryFoldersAreItsRunnersOwnAndGoWithIt` |
| A failed job's temporary files kept the data disks full for minutes | They went only with the runner | A runner that has outlived a job and holds such files takes no new job, and goes when idle | The same |
| A worker's folder behind a link to a link in `/var/tmp` stalled jobs | Only a path that began there had its link restored | Every link on the way is followed | `ConfinementTest` |

**Cost.** Each runner's temporary folders are listed every 2 s. The next job after an untidy one starts a JVM.
