# An index from S3 looked older than its file

**Found by** an independent tester (a model): in the mount, 8 of 30 indexes from the same second as their files.

**Cause.** An object's time has whole seconds, and the import put a hash of its ETag in the fraction.

**Fix.** From format 8, the hash takes only the part below a millisecond, which the mount doesn't show. Both forms count as unchanged, so nothing is copied again.

**Test.** `BucketImportTest.anIndexFromTheSameSecondIsNoOlderThanItsFile`.

**Cost.** Two versions of one size from the same second look alike once in a million, where it was once in a billion. Files that are already stored keep their times.
