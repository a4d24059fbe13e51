# A recovery that was cut short blocked a later one

**Found by** the project's own review; it was a known issue.

**How it showed.** `meta recover` refused three folders as two histories, though one differed only by the first entry of a recovery that had been cut short.

**Cause.** [The earlier fix](cut-recovery-is-a-rival.md) held only with all five present, since an absent node may have changes that followed that entry.

**Fix.** It holds for a recovery too. That is the operator's order to go on without what only absent nodes have, and no other start leaves a node out any more.

**Test.** `AdmissionTest.norIsItWhenThreeRecoverAgain`. The case was not staged on processes.

**Cost.** None.
