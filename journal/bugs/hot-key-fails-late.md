# A job with a hot key filled home after home before it failed

**Found by** an independent model tester (`jobs14`).

**How it showed.** One key made a partition that fitted on none of six workers. Homes filled 11 and 13 times before the job failed. Before `aae7c344` that took two.

**Cause.** A full home shared its partitions out if it had several, counting finished ones. So the one large partition moved again and again, and each move started the job's time afresh.

**Fix.** It shares only if several are unfinished. Homes then filled 3 and 4 times, and the job failed 27 and 34 s after the first.
A first test failed with the fix too, since its homes never finished a partition.

**Test.** `JoiningWorkerTest.aPartitionThatFitsNowhereFailsTheJobWithinAMinute`. **Cost.** None.
