# A fit's temporary files counted in quotas

Found by an independent tester (a model).

**How it showed.** A model of 0.6 MB could not be written to a folder with a quota of 2 MiB.

**Cause.** The hidden folders of all stages counted as the job's output.

**Fix.** A job that is submitted in format 6 counts only its last stage's folder.

**Test.** `QuotaTest.onlyTheLastStageOfAJobCounts`.

**Cost.** As with map output, only the disks bound temporary files.
