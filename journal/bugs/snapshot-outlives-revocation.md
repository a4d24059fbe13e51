# Shares did not reach the snapshots of a removed source

**Found by** an independent tester (a model).

**How it showed.** A cohort was moved aside and removed. `share --revoke` then exited 0 and left a reader's snapshot open. Nor could a new reader be let into a freeze whose source was gone. After a revocation, the messages of `rm` and `mv` still told which names a snapshot had.

**Cause.** A removed source was found only by the path that it was removed from, and only to revoke. Paths were followed into closed snapshots.

**Fix.** `RemovedSources` also finds it by the path that the snapshot names, and by the snapshot itself. A new reader is recorded with the snapshot, so she gets nothing of the trash. `roost snapshot` shows where a moved source is now. No path leads into a closed snapshot.

**Test.** `PrivacyTest.aRevocationClosesSnapshotsOfASourceThatWasMovedAsideAndRemoved` and `theOwnerOfARemovedSourceLetsANewReaderIntoItsSnapshot`.

**Cost and limits.** Until `roost upgrade finish`, `share` works as before.
