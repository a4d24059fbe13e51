# A stalled worker failed a scan that fits its quota twice over

An independent tester (a model) stopped the runner of a Parquet scan's one piece. The job failed 40 s later, for its quota.

**Cause.** The stalled piece was divided. Its fragments hold raw rows, three times the size of the output, and were charged like output.

**Fix.** From format 8, fragments count towards no quota, like a job's temporary files. Running the piece whole after a refusal lost: others' writes would still be refused while the fragments lay there.

**Test.** `QuotaTest.fragmentsOfASlowPieceCountTowardsNoQuota`.

**Cost.** A running job can hold more space than its quota. The bug stays until the upgrade is finished.
