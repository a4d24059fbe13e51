# A withdrawal ended shares for good

**Found by** an independent tester (a model).

**How it showed.** An analyst shared a folder as a guest, and moved it to the top. `withdraw` deleted the share, and `--undo` did not bring it back.

**Cause.** `GuestShares` dropped all that she had ever given as a guest.

**Fix.** A guest's share becomes a host's once she hosts the folder. The others rest while she is withdrawn.

**Test.** `PrivacyTest.aWithdrawalLeavesHerOwnFoldersSharedAndItsUndoingBringsBackTheRest`.
