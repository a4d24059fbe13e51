# A refused S3 upload in parts was not in the audit trail

**Found by** an independent tester (a model).

**How it showed.** A refused `PutObject` had an entry, and a refused larger upload none.

**Cause.** An upload was recorded only at its end, which a refused one never reaches.

**Fix.** Its refused start is a refused `write`.

**Test.** `AuditTrailTest.theStartOfAnUploadIsRecordedOnlyIfItIsRefused`.

**Cost and limits.** This holds from format 6.
