# A later scan chose another cohort's shuffle, or failed for the space that it held

Found by an independent model tester (`nights`).

**How it showed.** A small cohort's scan reused nothing once a larger cohort had been scanned. A scan of a new release failed for space while `df` counted 97% as free.

**Cause.** Overlap was judged by bytes in each placement group, and all cohorts lie in all groups. The chosen shuffle was then in use, and gave up nothing.

**Fix.** The plan picks 1,024 files by their cost, and workers say which of those each shuffle has. When the disks are full, a shuffle in use gives up what earlier jobs left, and its job makes again what it needs. A mirror goes to the next mate if the first refuses it.

**Tests.** The scheduler's `KeptShuffleTest.aLargerShuffleOfOtherFilesInTheSameGroupsIsNotChosen`, and `FullDiskTest.whatAShuffleInUseHadEarlierGivesWayToItsJobLast`. `KeptBesideFullDisksTest.aMirrorGoesToTheNextMateIfTheFirstHasNoRoom` has the choice of a mate.

**Cost.** The question grows by 15 KB. A shuffle with under a thousandth of the input may be overlooked. A disk that fills up during a later night costs decoding.
