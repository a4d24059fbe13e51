# The page named a snapshot's private source

**Found by** an independent tester (a model).

**How it showed.** `/api/folder` sent the source's path and size to anybody who could list the folder around the snapshot.

**Cause.** `ReadService.folder` lacked the check that `stat` makes.

**Fix.** It sends the record only to those who may read or remove the snapshot.

**Test.** `AccessTest.thePageNamesASnapshotsSourceOnlyToThoseWhoMayReadIt`.
