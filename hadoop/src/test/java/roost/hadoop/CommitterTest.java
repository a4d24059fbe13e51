package roost.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.apache.spark.sql.execution.datasources.StandInWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that call their committers as Spark's do, with no setting but the client file. */
class CommitterTest {
  private Path table = new Path("roost:///" + UUID.randomUUID());

  @AfterEach
  void close() throws IOException {
    fs().delete(table, true);
    FileSystem.closeAll();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobTakesNoFilesOfOneThatDiedAndLosesNoneToOneThatEnds(boolean parquet) throws IOException {
    new Job(parquet).task(0, "a=1/dead");
    Job slow = new Job(parquet).task(0, "a=1/slow0");
    new Job(parquet).task(0, "a=1/failed").abort();
    new Job(parquet).task(0, "a=1/quick").commit();
    assertThat(visible()).containsExactly("a=1/quick");

    slow.task(1, "a=2/slow1").commit();

    assertThat(visible()).containsExactly("a=1/quick", "a=1/slow0", "a=2/slow1");
    assertThat(fs().exists(new Path(table, "_SUCCESS"))).isTrue();
    assertThat(fs().globStatus(new Path(table, "_pending-*"))).hasSize(1);
  }

  @Test
  void aJobFailsIfAnOverwriteHasRemovedItsFinishedTasks() throws IOException {
    Job overtaken = new Job(false).task(0, "lost");
    fs().delete(table, true);
    new Job(false).task(0, "new").commit();

    assertThatThrownBy(() -> overtaken.task(1, "late")).hasMessageContaining("overwrite");
    assertThatThrownBy(overtaken::commit).hasMessageContaining("overwrite");
    assertThat(visible()).containsExactly("new");
  }

  @Test
  void aCommitThatFailsAddsNothing() throws IOException {
    new Job(false).task(0, "b").commit();
    Job clashing = new Job(false).task(0, "a").task(1, "b").task(2, "c");

    assertThatThrownBy(clashing::commit).hasMessageContaining("already exists");
    assertThat(visible()).containsExactly("b");
  }

  @Test
  void parquetElsewhereIsCommittedAsEver(@TempDir File local) throws IOException {
    table = new Path(new File(local, "table").toURI());
    Job job = new Job(true).task(0, "x");
    assertThat(fs().exists(new Path(table, "_temporary"))).isTrue();
    job.commit();
    assertThat(visible()).containsExactly("x");
  }

  @Test
  void aCommitterThatSharesItsFolderIsRefused() throws IOException {
    TaskAttemptContext context = context(Cluster.conf(), 0);
    FileOutputCommitter shared = new FileOutputCommitter(table, context);
    assertThatThrownBy(() -> StandInWriter.setUp(shared, context))
        .hasMessageContaining("roost.hadoop.ParquetCommitter");

    // Other jobs may use it, but only one at a time.
    shared.setupJob(context);
    assertThatThrownBy(() -> shared.setupJob(context)).hasMessageContaining("another job");
  }

  @Test
  void aDataSourceThatSavesAnRddMayUseItOneAtATime() throws IOException {
    TaskAttemptContext context = context(Cluster.conf(), 0);
    FileOutputCommitter shared = new FileOutputCommitter(table, context);
    StandInWriter.setUpAsRdd(shared, context);
    assertThatThrownBy(() -> StandInWriter.setUpAsRdd(shared, context))
        .hasMessageContaining("another job");
  }

  private final class Job {
    private final Configuration conf = Cluster.conf();
    private final boolean parquet;
    private final FileOutputCommitter driver;

    Job(boolean parquet) throws IOException {
      this.parquet = parquet;
      conf.set(FileOutputFormat.OUTDIR, table.toString());
      conf.set("spark.sql.sources.writeJobUUID", UUID.randomUUID().toString());
      assertThat(table.getFileSystem(conf)).isNotNull();
      driver = committer(context(conf, 0));
      StandInWriter.setUp(driver, context(conf, 0));
    }

    private FileOutputCommitter committer(TaskAttemptContext context) throws IOException {
      if (!parquet) {
        return (FileOutputCommitter) new TextOutputFormat<>().getOutputCommitter(context);
      }
      try {
        return conf.getClass(
                "spark.sql.parquet.output.committer.class",
                FileOutputCommitter.class,
                FileOutputCommitter.class)
            .getConstructor(Path.class, TaskAttemptContext.class)
            .newInstance(table, context);
      } catch (ReflectiveOperationException e) {
        throw new IOException(e);
      }
    }

    Job task(int number, String file) throws IOException {
      TaskAttemptContext context = context(conf, number);
      FileOutputCommitter committer = committer(context);
      committer.setupTask(context);
      fs().create(new Path(committer.getWorkPath(), file)).close();
      assertThat(committer.needsTaskCommit(context)).isTrue();
      committer.commitTask(context);
      return this;
    }

    void commit() throws IOException {
      driver.commitJob(context(conf, 0));
    }

    void abort() throws IOException {
      driver.abortJob(context(conf, 0), JobStatus.State.FAILED);
    }
  }

  /** Spark's jobs that start in one second can have the same id. */
  private static TaskAttemptContext context(Configuration conf, int task) {
    return new TaskAttemptContextImpl(conf, new TaskAttemptID("2027", 0, TaskType.MAP, task, 0));
  }

  private FileSystem fs() throws IOException {
    return table.getFileSystem(Cluster.conf());
  }

  private List<String> visible() throws IOException {
    List<String> names = new ArrayList<>();
    int top = table.toUri().getPath().length() + 1;
    for (RemoteIterator<LocatedFileStatus> all = fs().listFiles(table, true); all.hasNext(); ) {
      names.add(all.next().getPath().toUri().getPath().substring(top));
    }
    return names.stream().filter(name -> !name.startsWith("_")).sorted().toList();
  }
}
