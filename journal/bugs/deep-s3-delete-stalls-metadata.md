# One deep S3 delete stopped all service for minutes

**Found by** an independent tester (a model): `core/deep-s3-delete-stalls-metadata`.

**How it showed.** After the delete of an object 8,000 folders deep, nobody could read or save.

**Cause.** For each implied folder, the check of rights went down from the root and rewrote every folder's record. An admin's restore did the same for each missing parent.

**Fix.** Both read and write the path's folders a fixed number of times, and leave the same state as before. The leader's [rehearsal](../rehearsals.md) refuses other requests that cost as much.

**Tests.** `EntryWorkTest.aDeepObjectGoesWithTheImpliedFoldersThatAreHers` and `anAdminRestoresADeepFileWithItsFolders`. The script holds.

**Cost.** None.
