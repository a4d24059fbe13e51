# Two kinds of S3 write ignored their conditions

**Found by** reading, and shown on a running endpoint. A copy onto itself replaced the metadata, and a PUT of `folder/` answered 200, whatever `If-Match` or `If-None-Match` said. Only writes that save a file looked at those.

**Fix.** Both check first. The copy's commit already fails if the file has changed since. A folder's doesn't, so two racing PUTs of `folder/` can both succeed.

**Test.** `conditions` in `writes.py`, which `S3WritesTest` runs. **Cost.** A look-up for a folder's PUT that has a condition.
