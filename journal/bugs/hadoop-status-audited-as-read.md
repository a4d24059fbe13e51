# `hadoop fs -ls FILE` was audited as a read

**Found by** an independent model tester, on a running cluster.

**Cause.** `getFileStatus` asked for the file as `open` does.

**Fix.** It only looks, as `roost ls` does.

**Test.** `ConnectorTest.aLookAtAFileIsNotAuditedAsARead`. **Cost.** None.
