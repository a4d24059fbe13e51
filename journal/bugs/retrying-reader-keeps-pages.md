# A reader that kept retrying kept a revoked file's pages

**Found by** an independent tester (a model), with `retrying-reader-keeps-revoked-pages`.

**How it showed.** Four threads retried their refused reads. 30 s after the revocation, `sendfile` gave all 20 MB.

**Cause.** The mount [drops pages](mount-sendfile-outlasts-revocation.md) only at a moment without requests, and one was always being refused.

**Fix.** A request for attributes holds no page, and no longer counts. Once a file's check has failed, its reads are refused at once until its pages are gone.

**Test.** `CachedPagesTest.alsoWhileARefusedRequestIsAlwaysUnderWay`.

**Cost.** After a check that failed for another reason, reads fail until the next sweep, half a second later.
