# One missing block kept its group's other files at two copies

**Found by** the project's own review.

**How it showed.** A holder died while the other two had a bad frame at the same place. The joiner copied all the rest, but never became a holder. Nobody read from it, and no later death was repaired.

**Cause.** A holder left only for a joiner with every live byte, since the silent one may have the only good copy. A group had no place for a fourth worker but the joiner's.

**Fix.** Once the joiner lacks only blocks that no live worker has whole, it takes the lost holder's place. That one becomes a *standby*: it keeps its copy, is a source when it returns, and leaves when all three holders are whole.

**Tests.** `RepairTest.theOtherBlocksOfItsGroupGetTheirThirdCopy` and `aSilentHolderThatMayHaveTheOnlyGoodCopyStays`.

**Cost.** A live standby is a fourth copy, and a dead one is not forgotten, until the missing bytes are mended or their files purged.
