# `restore` of a folder that S3 had deleted brought back one file

**Found by** an independent tester (a model).

**How it showed.** After `aws s3 rm --recursive`, `roost restore` of the folder exited 0 in silence, with 1 file of 20.

**Cause.** Each key is a removal of its own, and the folder goes with the last.

**Fix.** Such removals are marked. The client restores the run of them that one analyst made with no pause of over a minute (`DeletedKeys`). `restore` also says how many files from the path are still in the trash. Restoring all earlier removals was rejected, since it would undo those that were meant.

**Test.** `S3WritesTest.aFolderThatWasDeletedKeyByKeyIsRestoredWhole`.

**Cost and limits.** It takes a command for each key, so it is not one step. A key that she deleted on purpose just before comes back too. Removals from before format 6 have no mark, and are only counted.
