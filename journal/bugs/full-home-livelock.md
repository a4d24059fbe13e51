# One full disk made a later scan go round for ever

Found by an independent model tester (`nights`).

**How it showed.** A partition just fitted in the memory of a worker with a full disk. Its reduce failed again and again with "The home has lost some of partition 0".

**Cause.** The reader waited a minute for a run that could not be written. Meanwhile the sweeper failed to purge the lot, and discarded it.

**Fix.** A reader doesn't wait once a run has failed. A purge that lacks space waits for the job, within the hour that it may. Other jobs whose pulls such a lot holds up now report a lack of space too.

**Test.** `LotTest.onAFullDiskReadersDoNotWaitForARunAndOtherJobsHearWhyTheyWait`. `KeptBesideFullDisksTest.aPurgeWithoutRoomWaitsForTheJob` has the purge. **Cost.** None.
