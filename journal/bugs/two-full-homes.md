# Two full workers stopped a job that others had room for

**Found by** an independent model tester (`jobs`).

**How it showed.** Two workers of five were full. One job in ten waited for ever, or failed and blamed its own 24 MB.

**Cause.** A partition moved for space only once. After that it was taken to be too large, whoever had filled the disks.

**Fix.** A move counts against a partition only if the job held a hundredth of that home's disks. Otherwise it goes on to workers that the job has not found full. Once all have been, they are tried again each minute.

That left [two nearly full homes](job-blamed-for-full-disks.md).

**Test.** `FullHomeTest.aPartitionPassesAnyNumberOfHomesThatOthersHaveFilled`.

**Cost.** Each full home on the way takes 5 s or more.
