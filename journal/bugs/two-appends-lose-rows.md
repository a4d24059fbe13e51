# Two overlapping Spark appends lost rows

**Found by** an independent tester (a model), with `two-appends-lose-rows`.

**How it showed.** Both jobs succeeded, and the table had 20,100 of 40,100 rows. On HDFS it had all.

**Cause.** The short job removed the shared `_temporary`, with the long task's closed files. On HDFS the task's open file then fails, and Spark repeats the task. In Roost the close made the folders again.

**Fix.** `create` makes the folder, and the close requires the same one (`SameFolder`). From format 6 the check is [atomic](../late-requests.md).

**Test.** `ConnectorTest.aCloseFailsIfItsFolderWasRemovedMeanwhile`.

**Cost.** Two more look-ups for each file, and a log entry for a new folder. That was not timed.

**Limit.** A job that has no file open at that moment still loses its finished ones, as on HDFS. Hadoop's committer asked for their removal, so no file system can refuse it.

**The fix had a bug.** An independent tester (a model) deleted a folder's last object through S3 while Hadoop wrote another file there. The implied folder went, so the close failed. Such a folder is no longer required to last, and a committer's folders are never of that kind. Making it last was rejected: S3 clients would then see a `folder/` that they never saved. `ConnectorTest.aCloseOutlastsTheLastObjectOfAFolderThatS3Implied` shows it. On shared cores, 2,000 small Hadoop files also took 20 to 33 s, against the release's 10.
