# A swap took blocks from three copies to two

**Found by** an independent model tester (`lastcopy`).

**How it showed.** Two holders had each lost a disk, and `fsck` was healthy. After a joiner's swap, two deaths lost files whose bytes lay on the live holder that had left.

**Cause.** The swap took the joiner for a new copy, but in its own parts it had been counted already, as a stand-in. What the leaver had was weighed only if the group had standbys.

**Fix.** Every swap passes [the gate](../one-count-of-copies.md). A leaver that some block still needs stays as a standby, also a silent one.

**Tests.** `GivingUpCopiesTest.aLeaverStandsByIfTheJoinerWasAlreadyTheThirdCopy` and `aSilentLeaverStandsBy...`, and the planted defect `swap-drops-a-third-copy`.

**Cost.** After two holders of one group are lost, the new holders read it once more before the standby leaves. That happens after the third copy exists.
