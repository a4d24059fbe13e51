# S3 answered 304 after a rollback

**Found by** an independent model tester (`clients1`: `s3-not-modified`).

**How it showed.** A client kept withdrawn bytes after an older file was moved into place. A weak ETag got 400.

**Cause.** Conditions asked whether the file was newer, though times can go back. The header parser refused `W/`.

**Fix.** Any other time is a change, and `If-None-Match` compares weakly. `If-Range` with a date still gets the whole file, since two files can share a second.

**Test.** `checks.py`, in `OtherToolsTest`.

**Cost.** A date that is not the file's own gets 200 or 412.
