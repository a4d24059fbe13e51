# The released command's scans failed on upgraded workers

**Found by** the rolling upgrade of an independent tester (a model), before any release had the bug.

**How it showed.** Each scan whose command and workers were of different builds failed with "This worker maps the job's input otherwise".

**Cause.** The fixes to the readers raised `ScanJob.KEPT_VERSION`, on my wrong advice, to discard what the old readers had kept. A runner refuses a job whose command names another version.

**Fix.** The version is as released. Workers discard that output anyway, since `Build.id` differs.

**Test.** Only that upgrade, which needs two builds. The project's own tests have one.
