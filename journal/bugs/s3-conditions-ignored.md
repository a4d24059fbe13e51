# Two kinds of S3 write ignored their conditions

**Found by** reading, and shown on a running endpoint. A copy onto itself replaced the metadata, and a PUT of `folder/` answered 200, whatever `If-Match` or `If-None-Match` said. Only writes that save a file looked at those.

**Fix.** Both check first. The copy's commit already fails if the file has changed since. A folder's didn't, so two racing PUTs of `folder/` could both succeed. From format 6, the loser is [held back](../late-requests.md) and checks again.

**Test.** `conditions` and `folder_locks` in `writes.py`, which `S3WritesTest` runs. **Cost.** A look-up for a folder's PUT that has a condition.
