# A kept job failed on later nights for its counters

Found by an independent tester (a model): `later-night-fails-for-counters`.

**Cause.** A task may have 1,000 counters, and a later night joins many maps into one.

**Fix.** In a kept map the limit applies to each split, which is the same in every plan. Planning again after the failure would have left the opposite case, a job that succeeds only with reuse.

**Cost.** A kept map's result may be as large as a job's counters, 8 MiB.

**Test.** `KeptMapTaskTest.oneMapCarriesTheCountersOfSeveral`.
