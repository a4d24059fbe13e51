# A long purge destroyed a file that was saved after it began

**Found by** a model's reading, before any release.

**Cause.** A purge goes on in further rounds until snapshots have lost its files too. Each round purged the path again. So a file that was saved there after the old one had visibly gone was destroyed as well.

**Fix.** Those rounds only erase from snapshots.

**Test.** `SnapshotsTest.aPurgeThatTakesSeveralRoundsSparesWhatIsSavedAfterItsFirst`.
