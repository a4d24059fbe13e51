# A refill held up purges on the sound holders

**Found by** an independent model tester (`copies`).

**How it showed.** Four minutes after a purge, two holders still had its bytes, while the third refilled.

**Cause.** Each stand-in that left raised the group's epoch, and a worker began its delete delay anew at each epoch.

**Fix.** A change of stand-ins alone no longer does that, nor makes a joiner verify again what it has verified. A move or a resume still does.

**Test.** `GroupPlannerTest.standInsThatComeAndGoPutOffNoPurge`. **Cost.** None.
