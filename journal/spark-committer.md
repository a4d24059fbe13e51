# A committer for Spark

**Problem.** Hadoop's committer keeps all jobs' pending files in `TABLE/_temporary/0`. A job commits whatever it finds there, and removes the folder. So [rows were doubled or lost](bugs/spark-jobs-share-pending-files.md).
What follows rests on the classes of Spark 4.1.2 and Hadoop 3.4.2, and on runs with them.

| Option | Why not |
|---|---|
| Hadoop's committer with `cleanup.skipped`, and an attempt's number for each job | The user would have to make that number unique for every write |
| Hadoop's manifest committer, or S3A's | They are no `FileOutputCommitter`, so Spark needs `spark-hadoop-cloud` for them, which pyspark lacks. Not tried |
| The file system maps `_temporary` to a folder for each job | It is cached across jobs, and doesn't know which one calls |
| A subclass that only changes the paths | Its merge renames a folder if the target is absent. If another job makes that meanwhile, the folder lands inside it |
| **Our own steps, in a subclass** | Chosen |

**The job's name** is Spark's `writeJobUUID`. Its `JobID` is a time in seconds, and differs between the driver and the tasks.

**No setting.** A committer that must be turned on leaves every existing script unsafe. The connector adds two defaults to Hadoop's configuration when it starts, as HDFS does.
One is for the scheme `roost`. Parquet ignores that, and has one setting for all file systems, so `ParquetCommitter` chooses by the path.
Any other committer of Spark's tables is refused as it makes its folder. Spark doesn't abort a job whose set-up fails, so the refusal removes nothing.

**An overwrite** removes the table with other jobs' pending folders, and their later tasks would make those again. An empty folder that only the set-up makes shows that.

**One step.** With a move for each file, a driver that died while it committed would still leave rows for a repeat to double. Undoing that in the next job was rejected, since nothing tells a dead driver from a slow one.
So the tasks' files are gathered in one hidden folder, and `Move.only` moves them all in one log entry. The client lists the names. A merge by the leader would have needed new rules for rights, quotas and the audit trail.
Before format 8, or if the leader finds the step too large, they move one by one, and back again if that fails.

**Hadoop 3.3.4.** The connector knows DistCp's steps by their methods' names. `OldestHadoopTest` checks those in the oldest release that it promises. The committer was not run with that release.

**Left.** Two overwrites that both empty the table before either sets up end as two appends. A committer is not told Spark's mode.
