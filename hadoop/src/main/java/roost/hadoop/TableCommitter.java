package roost.hadoop;

import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskID;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.slf4j.LoggerFactory;

/**
 * Commits a job's files from a folder that is the job's own, {@code _pending-ID}. That holds {@code
 * attempts}, committed {@code tasks}, and at the end {@code all} their files together.
 *
 * <p>Spark asks only a {@link FileOutputCommitter} where to write, so this is one, though it uses
 * none of its steps. See journal/spark-committer.md.
 */
final class TableCommitter extends FileOutputCommitter {
  /** Spark's jobs have no unique {@code JobID}, and the driver's is not the tasks'. */
  static final String SPARKS_ID = "spark.sql.sources.writeJobUUID";

  private final RoostFileSystem fs;
  private final Path table;
  private final TaskAttemptContext own;

  TableCommitter(Path table, TaskAttemptContext context) throws IOException {
    super(table, context);
    fs = (RoostFileSystem) table.getFileSystem(context.getConfiguration());
    this.table = fs.makeQualified(table);
    own = context;
  }

  @Override
  public Path getJobAttemptPath(JobContext job) {
    Configuration conf = job.getConfiguration();
    String id = job.getJobID() + "-" + conf.getInt(MRJobConfig.APPLICATION_ATTEMPT_ID, 0);
    return new Path(table, "_pending-" + conf.get(SPARKS_ID, id));
  }

  @Override
  public Path getTaskAttemptPath(TaskAttemptContext task) {
    return new Path(getJobAttemptPath(task), "attempts/" + task.getTaskAttemptID());
  }

  @Override
  public Path getCommittedTaskPath(TaskAttemptContext task) {
    TaskID id = task.getTaskAttemptID().getTaskID();
    return new Path(getJobAttemptPath(task), "tasks/" + id.getTaskType() + id.getId());
  }

  @Override
  public Path getWorkPath() {
    return getTaskAttemptPath(own);
  }

  @Override
  public void setupJob(JobContext job) throws IOException {
    if (job.getConfiguration().get(SPARKS_ID) == null && Callers.setUpSparkTable()) {
      // Its newer writers set none.
      job.getConfiguration().set(SPARKS_ID, UUID.randomUUID().toString());
    }
    fs.mkdirs(new Path(getJobAttemptPath(job), "tasks"));
    fs.mkdirs(tokenOf(job));
  }

  /**
   * Tasks would make all other folders again, if an overwrite had removed them with their files.
   */
  private Path tokenOf(JobContext job) {
    return new Path(getJobAttemptPath(job), "intact");
  }

  private void requireIntact(JobContext job) throws IOException {
    if (!fs.exists(tokenOf(job))) {
      throw new IOException(
          "%s was removed while the job wrote there, as by another's overwrite. Run the job again."
              .formatted(getJobAttemptPath(job)));
    }
  }

  @Override
  public void commitTask(TaskAttemptContext task) throws IOException {
    requireIntact(task);
    if (fs.exists(getTaskAttemptPath(task))) {
      fs.delete(getCommittedTaskPath(task), true);
      fs.moveExactly(getTaskAttemptPath(task), getCommittedTaskPath(task));
    }
  }

  @Override
  public void commitJob(JobContext job) throws IOException {
    Path all = new Path(getJobAttemptPath(job), "all");
    requireIntact(job);
    fs.mkdirs(all);
    for (FileStatus task : fs.listStatus(new Path(getJobAttemptPath(job), "tasks"))) {
      fs.merge(task.getPath(), all);
    }
    requireIntact(job);
    fs.merge(all, table);
    // The rows are in. A failure from here on would make the user add them again.
    try {
      if (job.getConfiguration().getBoolean(SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, true)) {
        fs.create(new Path(table, SUCCEEDED_FILE_NAME), true).close();
      }
    } catch (IOException e) {
      warn("write " + SUCCEEDED_FILE_NAME, e);
    }
    try {
      fs.delete(getJobAttemptPath(job), true);
    } catch (IOException e) {
      warn("remove " + getJobAttemptPath(job).getName(), e);
    }
  }

  private void warn(String step, IOException e) {
    LoggerFactory.getLogger(TableCommitter.class).warn("Cannot {} in {}", step, table, e);
  }

  @Override
  public void abortJob(JobContext job, JobStatus.State state) throws IOException {
    fs.delete(getJobAttemptPath(job), true);
  }

  @Override
  public boolean isCommitJobRepeatable(JobContext job) {
    return false;
  }

  @Override
  public boolean isRecoverySupported(JobContext job) {
    return false;
  }
}
