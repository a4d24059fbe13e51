package roost.hadoop;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.slf4j.LoggerFactory;

/**
 * Spark has one setting for the committer of all Parquet tables. This uses the {@link
 * TableCommitter} in Roost, and elsewhere does what Parquet's own does.
 */
public final class ParquetCommitter extends FileOutputCommitter {
  private static final String PARQUETS_OWN = "org.apache.parquet.hadoop.ParquetOutputCommitter";

  private final FileOutputCommitter chosen;

  public ParquetCommitter(Path table, TaskAttemptContext context) throws IOException {
    super(table, context);
    chosen =
        table.getFileSystem(context.getConfiguration()) instanceof RoostFileSystem
            ? new TableCommitter(table, context)
            : new FileOutputCommitter(table, context);
  }

  @Override
  public Path getWorkPath() throws IOException {
    return chosen.getWorkPath();
  }

  @Override
  public void setupJob(JobContext job) throws IOException {
    chosen.setupJob(job);
  }

  @Override
  public boolean needsTaskCommit(TaskAttemptContext task) throws IOException {
    return chosen.needsTaskCommit(task);
  }

  @Override
  public void commitTask(TaskAttemptContext task) throws IOException {
    chosen.commitTask(task);
  }

  @Override
  public void abortTask(TaskAttemptContext task) throws IOException {
    chosen.abortTask(task);
  }

  @Override
  public void commitJob(JobContext job) throws IOException {
    chosen.commitJob(job);
    try {
      // It writes summary files if those are turned on, and only logs a failure.
      job.getConfiguration()
          .getClassByName(PARQUETS_OWN)
          .getMethod("writeMetaDataFile", Configuration.class, Path.class)
          .invoke(null, job.getConfiguration(), getOutputPath());
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(getClass()).warn("Cannot write Parquet's summary files", e);
    }
  }

  @Override
  public void abortJob(JobContext job, JobStatus.State state) throws IOException {
    chosen.abortJob(job, state);
  }
}
