# A job with a hot key fills home after home before it fails

**Open. Found by** an independent model tester (`jobs14`).

**How it showed.** One key made a partition that fitted on none of six workers. Homes filled 11 times, and the job failed 171 s after the first. Before `aae7c344` that took two homes, and 50 to 85 s.

**Cause,** by reading. `Overflow` takes partitions for equal, so a full home shares its own out up to four times, and the large one fills the next.

**Not undone.** Without the sharing, jobs that fit failed. This one fails either way, with the right reason. No fix was tried: the tester's report came too late to test one.

**Test.** `JoiningWorkerTest.aPartitionThatFitsNowhereFailsTheJobWithinAMinute`, expected to fail.
