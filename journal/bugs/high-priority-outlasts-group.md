# A job kept high priority after its owner left the group

**Found by** an independent tester (a model).

**How it showed.** After `group high-priority --remove`, the job went on.

**Cause.** `JobRights.forfeited` checked only paths.

**Fix.** It also makes the check of the submission, from format 6.

**Test.** `PrivacyTest.aHighPriorityJobFailsWhenItsOwnerLeavesTheGroup`.
