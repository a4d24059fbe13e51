# Replacing one worker decoded more than a sixteenth

Found by an independent model tester (`nights`).

**How it showed.** One worker joined and one of six left. The next scan decoded 13 to 16%, and ran maps twice.

**Cause.** A live home's partition was moved to the new worker. Only that home had the departed source's part of it.

**Fix.** While a partition has lost its home, or a mirror stands in for some of the input, only homeless partitions are placed.

**Test.** `KeptHomesTest.noPartitionLeavesItsHomeWhileASourceIsGone`. **Cost.** A new worker gets its share some nights later.
