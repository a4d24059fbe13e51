# Tiny removals kept the disks full

**Found by** an independent tester (a model).

**How it showed.** A job that could never fit filled the disks, and somebody removed seven bytes every 30 s. After 150 s the job had not failed, and another `put` had neither ended nor been refused.

**Cause.** `TrashKeeper` purged anything of over 0 bytes, and then told everyone for minutes that room was coming. Writers and the arbiter wait for as long as it says so.

**Fix.** [The wait has an amount and an end](../waiting-for-space.md).

**Tests.** `TrashKeeperTest.nothingIsTakenOrAwaitedThatIsTooLittleToHelp` and `aTrickleOfRemovalsKeepsNobodyWaitingForEver`.

**Cost.** After two purges in a row that were not enough, a write may be refused for 40 s though a third small one would have made room for it.
