# Spark's appends doubled or lost rows

**Found by** two independent testers (models), with `repeated-spark-append-doubles-rows` and `failed-spark-job-takes-anothers-rows`.

**How it showed.** After a driver's death, a repeated append gave 800 rows for 500. A job that failed took half of another's rows, which succeeded.

**Cause.** Hadoop's committer has one `_temporary/0` for all jobs of a table.

**Fix.** [A committer of our own](../spark-committer.md), by default.

**Test.** `CommitterTest`, `NamespaceTest.entriesThatMoveTogetherAllMoveOrNone`.

**What the fix broke.** A second tester found that a data source which saves by `saveAsTextFile` was refused, since it passed for a writer of tables. The writer of RDDs is now told apart. `CommitterTest` shows it with a stand-in.

**Cost.** A logged field in format 8. A dead job's `_pending-ID` stays until somebody removes it.
