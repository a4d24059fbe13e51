# An encrypted batch inside an archive was skipped

Found by an independent model tester (`clients13`).

**How it showed.** A zip held `b2.tar.gz.asc`, or a tar `b2.tar.gz.b64`. The scan exited 0 without those samples.

**Cause.** A member counted as an archive only if its name ended like one.

**Fix.** Any suffix may follow, but a checksum's, a signature's or a log's. `.encrypted` and `.crypt` count as encrypted.
Members are still judged by name, as the manual says: unpacking each would need a bound on nested archives, and would refuse documents for their embedded objects.

**Test.** `SkippedFilesTest.anArchiveInAnArchiveMayHoldAnything`. **Cost.** A few more archives need `--exclude`.
