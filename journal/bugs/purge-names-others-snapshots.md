# A purge named the snapshots that another had changed

**Found by** the project's own review.

**How it showed.** Beside a large purge, a small one reported the large one's snapshots, which that one then left out.

**Cause.** An entry reported all the erasing that it did, and it first does what earlier purges have left.

**Fix.** Each erasure records its losses under a digest of its purge's sender and path, and the purge collects them.

**Test.** `PrivacyTest.aPurgeNamesTheSnapshotsThatItHasChangedAndNoOthers`.

**Cost and limits.** This holds from format 6. A purge whose client dies leaves one small row until it is repeated.
