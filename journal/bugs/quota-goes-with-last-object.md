# A folder's quota went with its last S3 object

**Found by** a tester with boto3 on a running cluster, before any release had [writes through S3](../s3-writes.md).

**How it showed.** A folder with a quota of 100 bytes refused 999. Once its only object was deleted, it took them, and `roost quota` said that none applied.

**Cause.** A folder that only keys implied goes to the trash with its last entry, and its quota goes with it. The next key implies a new folder, which has none.

**Fix.** A folder with a quota stays, as a shared one does.

**Test.** `QuotaTest.aFolderThatAnS3KeyImpliedKeepsItsQuotaWhenItsLastObjectGoes`.
