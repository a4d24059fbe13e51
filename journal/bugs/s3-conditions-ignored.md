# Two kinds of S3 write ignored their conditions

**Found by** reading, and shown on a running endpoint. A copy onto itself replaced the metadata, and a PUT of `folder/` answered 200, whatever `If-Match` or `If-None-Match` said. Only writes that save a file looked at those.

**Fix.** Both check first. The copy's commit already fails if the file has changed since. A folder's didn't, so two racing PUTs of `folder/` could both succeed. From format 6, the loser is [held back](../late-requests.md) and checks again.

A later tester (a model) showed with `folder-lock-has-many-winners` that rivals all won if `put` or a job had made the folder: only the marking of an implied one held them back. From format 8, every first marking does, through a touch that only markers watch. A touch of the folder itself also held back changes inside it. `OvertakingTest.onlyTheFirstMarkerOfAFolderHoldsOthersBack` shows it.

**Test.** `conditions` and `folder_locks` in `writes.py`, which `S3WritesTest` runs. **Cost.** A look-up for a folder's PUT that has a condition.
