package org.apache.spark.sql.execution.datasources;

import java.io.IOException;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.spark.internal.io.SparkHadoopWriterStandIn;

/** Stands in for Spark's writers of tables, which the connector knows by their package. */
public final class StandInWriter {
  private StandInWriter() {}

  public static void setUp(OutputCommitter committer, JobContext job) throws IOException {
    committer.setupJob(job);
  }

  /** As a data source does that saves by {@code saveAsTextFile}. */
  public static void setUpAsRdd(OutputCommitter committer, JobContext job) throws IOException {
    SparkHadoopWriterStandIn.setUp(committer, job);
  }
}
