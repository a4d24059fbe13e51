# A refused recovery sent the operator straight to giving a history up

**Found by** an independent model tester (`operator13`).

**How it showed.** A recovery's winner died at its first entry, and a second recovery went on without it. A third, of that node and two of the second's, exited 2. It said that each side may hold saved files, and to empty one. Nothing was lost.

**Cause.** The refusal is deliberate. An absent node may hold changes that followed that first entry, so the folder [gives way only when all five are present](cut-recovery-is-a-rival.md). The message and the manual left that way out.

**Fix.** The rule stays. Both now say to start the absent nodes first, and the message says only that the nodes can't rule a loss out.

**Test.** `AdmissionTest.aChoiceOfHistoriesNamesTheWayThatGivesNothingUpFirst`.

**Cost.** If the absent nodes can't be started, the operator still has to move the cut recovery's folder aside.
